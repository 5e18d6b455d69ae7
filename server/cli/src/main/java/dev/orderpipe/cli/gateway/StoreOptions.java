package dev.orderpipe.cli.gateway;

import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where FIX sessions and order events are stored, as a picocli mixin. */
final class StoreOptions {
  private static final int MAX_STORE_MIB = 1024;
  private static final int MIN_EVENT_MIB = 4;
  private static final int MAX_EVENT_MIB = 2047;

  @Option(
      names = "--fix-store",
      paramLabel = "DIRECTORY",
      description = "Holds FIX sessions and order events. Default: DIR/fix-sessions.")
  private @Nullable Path directory;

  @Option(
      names = "--fix-store-mib",
      paramLabel = "N",
      defaultValue = "" + StoreDirectory.DEFAULT_STORE_MIB,
      description = "The most that is stored per client. Default: ${DEFAULT-VALUE}.")
  private int storeMib;

  @Option(
      names = "--event-store-mib",
      paramLabel = "N",
      defaultValue = "" + StoreDirectory.DEFAULT_EVENT_MIB,
      description =
          "The size of the file of order events, when it is created. Default: ${DEFAULT-VALUE}.")
  private int eventMib;

  /** Returns null if the directory is not writable, and FIX does not need it. */
  @Nullable StoreDirectory openStores(Path clusterDirectory, int gatewayId, boolean servesFix) {
    checkSize("--fix-store-mib", storeMib, 1, MAX_STORE_MIB);
    checkSize("--event-store-mib", eventMib, MIN_EVENT_MIB, MAX_EVENT_MIB);
    Path parent = directory == null ? clusterDirectory.resolve("fix-sessions") : directory;
    try {
      return new StoreDirectory(
          parent.resolve("gateway-" + gatewayId), storeMib << 20, eventMib << 20);
    } catch (IOException e) {
      if (!servesFix && directory == null) {
        return null;
      }
      throw CommandException.forBadInput(
          "cannot store FIX sessions in %s (%s); name a writable directory with --fix-store"
              .formatted(parent, e));
    }
  }

  private static void checkSize(String option, int mib, int minMib, int maxMib) {
    if (mib < minMib || mib > maxMib) {
      throw CommandException.forBadInput(
          "%s must be from %d to %d, but is %d".formatted(option, minMib, maxMib, mib));
    }
  }
}
