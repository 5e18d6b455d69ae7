package dev.orderpipe.gateway.auth;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;

import dev.orderpipe.io.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a registry's clients current. Reading 10,000 files ten times a second would take a core, so
 * it reads those that the kernel reports as changed, and a few others in turn.
 */
public final class ClientReloader implements Closeable {
  public static final Duration RELOAD_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(ClientReloader.class);

  /** A change of a client's file takes effect within this time. */
  private static final Duration MAX_CLIENT_AGE = Duration.ofMillis(500);

  /** Finds the changes that have no event, as behind a link or on a network file system. */
  private static final int SWEPT_FILES_PER_RELOAD = 32;

  private final ClientRegistry registry;
  private final Clock clock;
  private @Nullable WatchService watcher;
  private @Nullable WatchKey watchKey;
  private Iterator<String> sweep = Collections.emptyIterator();
  private volatile long expiryNs = Long.MAX_VALUE;

  public ClientReloader(ClientRegistry registry, Clock clock) {
    this.registry = registry;
    this.clock = clock;
  }

  public ClientRegistry getRegistry() {
    return registry;
  }

  /** Without it, every reload reads the files of all clients that have connected. */
  public void watchDirectory() {
    try {
      watcher = registry.directory.getFileSystem().newWatchService();
    } catch (IOException e) {
      LOG.warn("cannot watch {}, so it is polled: {}", registry.directory, e.toString());
    }
  }

  /** Blocking. After the first call, the clients expire unless the calls keep completing. */
  public void reloadClients() {
    long startNs = clock.getMonotonicNs();
    Set<String> names = new HashSet<>();
    if (!tryAddChangedNames(names)) {
      names.addAll(registry.getLoadedNames());
    }
    if (!sweep.hasNext()) {
      sweep = registry.getLoadedNames().iterator();
    }
    for (int count = 0; count < SWEPT_FILES_PER_RELOAD && sweep.hasNext(); count++) {
      names.add(sweep.next());
    }
    registry.reloadClients(names);
    expiryNs = startNs + MAX_CLIENT_AGE.toNanos();
  }

  /** Returns whether the registry's loaded clients may be used. Thread-safe. */
  public boolean isCurrent(long nowNs) {
    return nowNs < expiryNs;
  }

  public boolean isCurrent() {
    return isCurrent(clock.getMonotonicNs());
  }

  @Override
  public void close() throws IOException {
    if (watcher != null) {
      watcher.close();
    }
  }

  /** Returns false if any file may have changed. */
  private boolean tryAddChangedNames(Set<String> names) {
    WatchKey previousKey = watchKey;
    try {
      // The key is a new one if the directory has been replaced.
      watchKey =
          watcher == null
              ? null
              : registry.directory.register(watcher, ENTRY_CREATE, ENTRY_DELETE, ENTRY_MODIFY);
    } catch (IOException _) {
      watchKey = null;
    }
    if (watchKey == null || !watchKey.equals(previousKey)) {
      return false;
    }
    for (WatchEvent<?> event : watchKey.pollEvents()) {
      // Another entry can be a link that the files lead through. An overflow has no path.
      String name = event.context() instanceof Path file ? ClientRegistry.findName(file) : null;
      if (name == null) {
        return false;
      }
      names.add(name);
    }
    return true;
  }
}
