package dev.orderpipe.io.system;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.LongCycleLog;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.Sha256;
import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.disk.TimedWriter;
import dev.orderpipe.io.system.disk.UringWriterFactory;
import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.scheduling.CycleWatcher;
import dev.orderpipe.io.system.scheduling.DiskAffinity;
import dev.orderpipe.io.system.scheduling.IdleSpinner;
import dev.orderpipe.io.system.scheduling.OwnCore;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.io.system.scheduling.StealMonitor;
import dev.orderpipe.io.system.scheduling.ThreadScheduling;
import dev.orderpipe.io.system.scheduling.ThreadWorker;
import dev.orderpipe.io.system.scheduling.Threads;
import dev.orderpipe.io.system.socket.LinuxPoller;
import dev.orderpipe.io.system.socket.NioPoller;
import dev.orderpipe.io.system.socket.Poller;
import dev.orderpipe.io.system.socket.SystemNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production environment. The thread that calls {@link #run} or {@link #runCycle} is the
 * polling thread. Sockets learn of waiting datagrams only from those two methods.
 */
public final class SystemEnvironment implements Environment, AutoCloseable {
  private enum State {
    RUNNING,
    BLOCKED,
    WAKE_UP_REQUESTED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);
  private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
  private final Clock clock = new SystemClock();
  private final RandomGenerator random = new SecureRandom();
  private final Metrics metrics = new Metrics();
  private final AtomicLong blockingWaits = metrics.register("poller_blocking_waits_total");
  private final boolean usesNativeCalls;
  private final boolean isSpinning;
  private final boolean spinsForDisk;

  private final long workerSpinNs;
  private final IdleSpinner spinner;
  private final Poller poller;
  private final Network network;
  private final UringWriterFactory uringWriters;
  private @Nullable LongCycleLog longCycles;
  private @Nullable CycleWatcher watcher;
  private final @Nullable OwnCore ownCore;

  private final @Nullable StealMonitor stealMonitor;
  private final BooleanSupplier allowsSpinning;

  private @Nullable Thread pollingThread;
  private long sequence;
  private boolean hadWork;
  private volatile boolean isStopRequested;

  public SystemEnvironment() throws IOException {
    this(PollingSettings.createBlocking());
  }

  public SystemEnvironment(PollingSettings settings) throws IOException {
    this(settings, null);
  }

  /**
   * Takes ownership of {@code selector}, if any, and waits in it, so that the polling thread can
   * serve other channels too. Their keys' attachments must be {@link Runnable}s, which run between
   * two calls of the agent when their channel is ready.
   */
  public SystemEnvironment(PollingSettings settings, @Nullable Selector selector)
      throws IOException {
    usesNativeCalls = settings.usesNativeCalls() && Linux.isAvailable();
    AtomicLong spinningSuspended = metrics.register("poller_spinning_suspended");
    stealMonitor =
        usesNativeCalls && settings.spinNs() > 0
            ? new StealMonitor(Path.of("/proc/stat"), spinningSuspended)
            : null;
    allowsSpinning = stealMonitor == null ? () -> true : stealMonitor::allowsSpinning;
    ownCore =
        usesNativeCalls && settings.hasOwnCore() ? new OwnCore(settings, allowsSpinning) : null;
    isSpinning = settings.spinNs() > 0 && (settings.spinsForDisk() || !settings.hasOwnCore());
    spinsForDisk = isSpinning && settings.spinsForDisk();
    workerSpinNs = spinsForDisk ? settings.spinNs() : 0;
    spinner = new IdleSpinner(settings.spinNs(), allowsSpinning);
    AtomicLong failedSends = metrics.register("socket_failed_sends_total");
    poller =
        usesNativeCalls && selector == null
            ? new LinuxPoller(
                failedSends,
                spinsForDisk ? createWorker("datagram-sender", Priority.LATENCY_CRITICAL) : null)
            : new NioPoller(selector == null ? Selector.open() : selector, failedSends);
    network = new SystemNetwork(poller, metrics);
    uringWriters = new UringWriterFactory(spinsForDisk, allowsSpinning);
  }

  /**
   * Makes this environment keep a {@link LongCycleLog}, on Linux. Call it before the first cycle
   * and {@link #createAsyncWriter}.
   */
  public void recordLongCycles() {
    if (usesNativeCalls) {
      longCycles = new LongCycleLog(metrics);
    }
  }

  /**
   * Takes the core that the settings name, if any. Call it once, on the polling thread, when the
   * process has compiled its code and caught up: until then, its background threads would starve.
   */
  public void claimOwnCore() {
    if (ownCore != null) {
      ownCore.claimCore();
    }
  }

  /** Drives {@code agent} until {@link #stop}. An exception of the agent or of a job propagates. */
  public void run(Agent agent) {
    while (!isStopRequested && !Thread.currentThread().isInterrupted()) {
      runCycle(agent);
    }
  }

  /**
   * Completes finished jobs and calls {@code agent} once. If neither had work, then blocks until
   * the agent's deadline, a datagram, a finished job or {@link #wakeUp}. Returns the work count.
   */
  public int runCycle(Agent agent) {
    if (!Thread.currentThread().equals(pollingThread)) {
      pollingThread = Thread.currentThread();
      initializePollingThread();
    }
    state.set(State.RUNNING);
    int workCount = completeJobs();
    workCount += agent.doWork(clock.getMonotonicNs());
    if (watcher != null) {
      watcher.endStep(clock.getMonotonicNs());
      watcher.sampleIfDue();
    }
    try {
      if (workCount == 0 && !isStopRequested) {
        spinner.beginWait(clock.getMonotonicNs());
        awaitWork(agent.getNextDeadlineNs());
        spinner.endWait(clock.getMonotonicNs());
      } else if (hadWork) {
        // Most cycles with work are followed by one without, whose wait polls the sockets.
        poller.poll(0);
      }
      hadWork = workCount > 0;
      if (ownCore != null) {
        ownCore.checkWorkers(sequence, clock.getMonotonicNs());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot poll the sockets", e);
    }
    return workCount;
  }

  /** Makes {@link #run} return after the current cycle. Thread-safe and permanent. */
  public void stop() {
    isStopRequested = true;
    wakeUp();
  }

  /** Closes the UDP sockets and ends the workers, without their queued jobs. Call it after run. */
  @Override
  public void close() {
    workers.forEach(ThreadWorker::terminate);
    uringWriters.close();
    if (ownCore != null) {
      ownCore.close();
    }
    if (stealMonitor != null) {
      stealMonitor.close();
    }
    closeWatcher();
    try {
      poller.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the sockets", e);
    }
  }

  @Override
  public void wakeUp() {
    if (state.getAndSet(State.WAKE_UP_REQUESTED) == State.BLOCKED) {
      poller.wakeUp();
    }
  }

  @Override
  public Worker createWorker(String name, Priority priority) {
    IdleSpinner workerSpinner =
        new IdleSpinner(priority == Priority.BACKGROUND ? 0 : workerSpinNs, allowsSpinning);
    ThreadWorker worker =
        new ThreadWorker(name, workerSpinner, () -> initializeWorkerThread(priority), this::wakeUp);
    workers.add(worker);
    return worker;
  }

  @Override
  public <T> T runConcurrently(Worker.Task<T> task, Runnable sideTask) throws IOException {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(sideTask, body -> Threads.startDaemon("side-task", body));
    try {
      return task.call();
    } finally {
      result.join();
    }
  }

  @Override
  public AsyncWriter createAsyncWriter(String name, int maxLength) {
    AsyncWriter portable = Environment.super.createAsyncWriter(name, maxLength);
    AsyncWriter writer =
        poller instanceof LinuxPoller linuxPoller
            ? uringWriters.createWriter(linuxPoller.getEventDescriptor(), maxLength, portable)
            : portable;
    return longCycles == null ? writer : new TimedWriter(writer, longCycles, clock);
  }

  @Override
  public void recordSequence(long sequence) {
    this.sequence = sequence;
  }

  @Override
  public boolean isSaturated() {
    return ownCore != null && ownCore.isPromoted();
  }

  @Override
  public @Nullable LongCycleLog getLongCycleLog() {
    return longCycles;
  }

  @Override
  public Sha256 createSha256() {
    Sha256 sha256 = usesNativeCalls ? OpenSslSha256.tryCreate() : null;
    return sha256 == null ? Environment.super.createSha256() : sha256;
  }

  @Override
  public AesCtr createAesCtr() {
    AesCtr aes = usesNativeCalls ? OpenSslAesCtr.tryCreate() : null;
    return aes == null ? Environment.super.createAesCtr() : aes;
  }

  @Override
  public @Nullable Gmac createNativeGmac() {
    return usesNativeCalls ? OpenSslGmac.tryCreate() : null;
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  private void awaitWork(long deadlineNs) throws IOException {
    long nowNs = clock.getMonotonicNs();
    if (stealMonitor != null) {
      stealMonitor.sampleIfDue(nowNs);
    }
    if (ownCore != null && spinner.hasShortWaits()) {
      ownCore.preventHalt();
    }
    while ((isSpinning || (ownCore != null && ownCore.isExclusive()))
        && nowNs < deadlineNs
        && state.get() == State.RUNNING
        && spinner.trySpin(nowNs)) {
      if (poller.poll(0)) {
        return;
      }
      nowNs = clock.getMonotonicNs();
      if (watcher != null) {
        watcher.endStep(nowNs);
      }
    }
    if (nowNs < deadlineNs && state.compareAndSet(State.RUNNING, State.BLOCKED)) {
      blockingWaits.incrementAndGet();
      poller.poll(deadlineNs - nowNs);
      if (watcher != null) {
        watcher.endWait(deadlineNs, clock.getMonotonicNs());
      }
    } else {
      poller.poll(0);
    }
  }

  private void initializePollingThread() {
    setThreadPriority(Priority.LATENCY_CRITICAL);
    // A library does not spin by default, and so leaves its application's threads alone.
    if (usesNativeCalls && isSpinning) {
      DiskAffinity.excludeOtherThreads();
    }
    if (usesNativeCalls && spinsForDisk) {
      DiskAffinity.excludeCurrentThread();
    }

    closeWatcher();
    if (longCycles != null) {
      watcher = new CycleWatcher(longCycles, clock);
    }
  }

  private void closeWatcher() {
    if (watcher != null) {
      watcher.close();
      watcher = null;
    }
  }

  private void initializeWorkerThread(Priority priority) {
    // Among spinning threads, a worker with a lower priority waits five times as long as it runs.
    if (priority != Priority.BACKGROUND || (!isSpinning && ownCore == null)) {
      setThreadPriority(priority);
    }
    if (usesNativeCalls && (ownCore == null || spinsForDisk)) {
      DiskAffinity.excludeCurrentThread();
    }
    if (ownCore != null) {
      ownCore.initializeWorker(priority);
    }
  }

  private void setThreadPriority(Priority priority) {
    if (usesNativeCalls) {
      ThreadScheduling.applyToCurrentThread(priority);
    }
  }

  private int completeJobs() {
    int count = 0;
    for (int i = workers.size() - 1; i >= 0; i--) {
      ThreadWorker worker = workers.get(i);
      count += worker.completeJobs();
      if (worker.isFinished()) {
        workers.remove(i).terminate();
      }
    }
    return count;
  }
}
