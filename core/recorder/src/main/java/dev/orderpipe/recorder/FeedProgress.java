package dev.orderpipe.recorder;

import dev.orderpipe.feed.decisions.DecisionSender;
import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** What the polling thread and the subscribers' threads tell each other, without a lock. */
final class FeedProgress {
  private static final long IDLE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LIVE_SUBSCRIBER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The scans of {@link GatewayStreams} are at least so far apart, and a datagram per round would
   * only take the polling threads' time. See journal/order-reports.md.
   */
  static final int GATEWAY_DEFERRAL_MS = 2;

  /** Advances one phase whenever the ring has new entries. */
  private final Phaser progress = new Phaser(1);

  private final Environment environment;
  private volatile long liveSubscriberDeadlineNs;
  private volatile long liveGatewayDeadlineNs;
  private volatile long idleFromNs;
  private volatile boolean isLive;

  /** The ring has reached the end that the log had at this time. */
  private volatile long coveredNs = Long.MIN_VALUE;

  // The polling thread's sample of the log's end, which the ring has not reached yet.
  private long sampledIndex = Long.MAX_VALUE;
  private long sampledNs;

  FeedProgress(Environment environment) {
    this.environment = environment;
  }

  /** See {@link EntryJoiner#isLive} for {@code live}. */
  void publishProgress(boolean hasNewEntries, boolean live, long nowNs) {
    if (live != isLive) {
      isLive = live;
    }
    if (hasNewEntries) {
      idleFromNs = nowNs + IDLE_DELAY_NS;
      progress.arrive();
    }
  }

  /** Requires an active log, which has every committed entry that it has ever acknowledged. */
  void publishLogEnd(long logIndex, long ringIndex, long nowNs) {
    if (ringIndex >= sampledIndex) {
      coveredNs = sampledNs;
      sampledIndex = Long.MAX_VALUE;
    }
    if (ringIndex >= logIndex) {
      coveredNs = nowNs;
    } else if (logIndex < sampledIndex) {
      sampledIndex = logIndex;
      sampledNs = nowNs;
    }
  }

  /**
   * Returns whether the ring has reached the end that the log had at some time after {@code
   * timeNs}.
   */
  boolean coversLogAfter(long timeNs) {
    return coveredNs > timeNs;
  }

  /** Returns whether a subscriber or a gateway has recently waited for a decision. */
  boolean hasLiveReader(long nowNs) {
    return getDeferralMs(nowNs) < DecisionSender.MAX_DEFERRAL_MS;
  }

  /** Returns how long the reply replicas may collect decisions before they send them. */
  int getDeferralMs(long nowNs) {
    if (nowNs < liveSubscriberDeadlineNs) {
      return 0;
    }
    return nowNs < liveGatewayDeadlineNs ? GATEWAY_DEFERRAL_MS : DecisionSender.MAX_DEFERRAL_MS;
  }

  boolean isLive() {
    return isLive;
  }

  boolean isIdle() {
    return environment.getClock().getMonotonicNs() >= idleFromNs;
  }

  void recordLiveSubscriber(long nowNs) {
    boolean wasLive = nowNs < liveSubscriberDeadlineNs;
    liveSubscriberDeadlineNs = nowNs + LIVE_SUBSCRIBER_TIMEOUT_NS;
    if (!wasLive) {
      environment.wakeUp();
    }
  }

  void recordLiveGateway(long nowNs) {
    liveGatewayDeadlineNs = nowNs + LIVE_SUBSCRIBER_TIMEOUT_NS;
  }

  void awaitDecision(BooleanSupplier isDecided, int maxWaitMs) throws IOException {
    long deadlineNs =
        environment.getClock().getMonotonicNs() + TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    try {
      for (int phase = progress.getPhase(); !isDecided.getAsBoolean(); ) {
        long nowNs = environment.getClock().getMonotonicNs();
        recordLiveSubscriber(nowNs);
        if (nowNs >= deadlineNs) {
          return;
        }
        phase = progress.awaitAdvanceInterruptibly(phase, deadlineNs - nowNs, TimeUnit.NANOSECONDS);
      }
    } catch (TimeoutException _) {
      // The response says that nothing was decided.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a decision");
    }
  }
}
