package dev.orderpipe.benchmarks.aeron;

import dev.orderpipe.cli.traffic.LoadOptions;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.driver.ThreadingMode;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the peer benchmark, which the load process passes on to the members. */
final class PeerOptions {
  /** What a polling thread does when it has no work. */
  enum Idle {
    SPIN,
    YIELD,
    BACKOFF
  }

  /** Three threads per member and the load thread poll, and the kernel needs some cores too. */
  private static final int MIN_CORES_FOR_SPINNING = 16;

  @Mixin LoadOptions load;

  @Option(
      names = "--kill-leader-at",
      paramLabel = "SECOND",
      description = "Send SIGKILL to the leader at the start of this measured second.")
  @Nullable Integer killLeaderAtSecond;

  @Option(
      names = "--heartbeat-timeout-ms",
      paramLabel = "MS",
      defaultValue = "10000",
      description = "The silence after which followers replace the leader.")
  private int heartbeatTimeoutMs;

  @Option(
      names = "--datagram-bytes",
      paramLabel = "N",
      defaultValue = "65504",
      description = "Aeron's MTU, a multiple of 32.")
  int datagramBytes;

  @Option(
      names = "--sync-level",
      paramLabel = "N",
      defaultValue = "1",
      description = "0 does not sync the log, 1 syncs its data, 2 also its metadata.")
  int syncLevel;

  @Option(
      names = "--idle",
      paramLabel = "MODE",
      description = "${COMPLETION-CANDIDATES}. The default depends on the number of cores.")
  private Idle idle =
      Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_SPINNING
          ? Idle.SPIN
          : Idle.BACKOFF;

  @Option(
      names = "--driver-threading",
      paramLabel = "MODE",
      defaultValue = "INVOKER",
      description = "${COMPLETION-CANDIDATES}.")
  ThreadingMode driverThreading;

  @Option(
      names = "--archive-threading",
      paramLabel = "MODE",
      defaultValue = "SHARED",
      description = "${COMPLETION-CANDIDATES}.")
  ArchiveThreadingMode archiveThreading;

  @Option(
      names = "--log-term-length",
      paramLabel = "SIZE",
      defaultValue = "16m",
      description = "The term length of the log channel.")
  String logTermLength;

  @Option(
      names = "--ingress-window",
      paramLabel = "SIZE",
      defaultValue = "128k",
      description = "The receiver window of the ingress channel.")
  String ingressWindow;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      defaultValue = "23400",
      description = "The first of the ports.")
  private int basePort;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      arity = "4",
      description = "The addresses of the three members and of the load process.")
  private List<String> hosts = Collections.nCopies(AeronEndpoints.MEMBER_COUNT + 1, "127.0.0.1");

  @Option(
      names = "--member-launcher",
      paramLabel = "COMMAND",
      description = "A shell command that is given a server's number and a member's command line.")
  @Nullable String memberLauncher;

  @Option(
      names = "--sessions",
      paramLabel = "N",
      defaultValue = "20",
      description = "The cluster sessions that the gateways share. Fewer send fewer datagrams.")
  int sessionCount;

  AeronEndpoints getEndpoints() {
    return new AeronEndpoints(hosts, basePort);
  }

  long getHeartbeatTimeoutNs() {
    return TimeUnit.MILLISECONDS.toNanos(heartbeatTimeoutMs);
  }

  IdleStrategy createIdleStrategy() {
    return switch (idle) {
      case SPIN -> new BusySpinIdleStrategy();
      case YIELD -> new YieldingIdleStrategy();
      case BACKOFF -> new BackoffIdleStrategy(10, 20, 1_000, 20_000);
    };
  }
}
