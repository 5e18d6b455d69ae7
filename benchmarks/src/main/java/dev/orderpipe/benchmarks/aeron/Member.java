package dev.orderpipe.benchmarks.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.agrona.concurrent.AgentInvoker;
import org.agrona.concurrent.IdleStrategy;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** One member process: media driver, archive, consensus module and {@link RiskService}. */
public final class Member implements Callable<Integer> {
  private static final String ARCHIVE_LOCAL_CHANNEL = "aeron:ipc?term-length=64k|mtu=1408";

  @Mixin private PeerOptions options;

  @Parameters(index = "0")
  private int memberId;

  @Parameters(index = "1")
  private File dataDirectory;

  @Parameters(index = "2")
  private String aeronDirectory;

  private Member() {}

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new Member()).setCaseInsensitiveEnumValuesAllowed(true);
    Runtime.getRuntime().halt(command.execute(arguments));
  }

  /** Runs until standard input closes, so a member never outlives the load process. */
  @Override
  public Integer call() throws IOException {
    InvokingIdleStrategy consensusIdleStrategy =
        new InvokingIdleStrategy(options.createIdleStrategy());
    InvokingIdleStrategy serviceIdleStrategy =
        new InvokingIdleStrategy(options.createIdleStrategy());
    AgentInvoker driver = EmbeddedDriver.launchDriver(aeronDirectory, options);
    if (driver != null) {
      consensusIdleStrategy.addAgent(driver, true);
    }
    Archive archive = launchArchive();
    if (archive.invoker() != null) {
      serviceIdleStrategy.addAgent(archive.invoker(), false);
    }
    Thread.ofPlatform()
        .daemon()
        .name("page-cache-evictor")
        .start(
            new PageCacheEvictor(
                archive.context().archiveDir(), archive.context().segmentFileLength()));
    launchConsensusModule(consensusIdleStrategy);
    launchService(serviceIdleStrategy);
    System.in.readAllBytes();
    return 0;
  }

  private Archive launchArchive() {
    String udpChannel = options.getEndpoints().getChannel(memberId);
    String ephemeralChannel = options.getEndpoints().getEphemeralChannel(memberId);
    return Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(aeronDirectory)
            .archiveDir(new File(dataDirectory, "archive"))
            .controlChannel(udpChannel + "|endpoint=" + options.getEndpoints().getArchive(memberId))
            .localControlChannel(ARCHIVE_LOCAL_CHANNEL)
            .replicationChannel(ephemeralChannel)
            .archiveClientContext(
                new AeronArchive.Context().controlResponseChannel(ephemeralChannel))
            .recordingEventsEnabled(false)
            .fileSyncLevel(options.syncLevel)
            .catalogFileSyncLevel(options.syncLevel)
            .threadingMode(options.archiveThreading)
            .idleStrategySupplier(options::createIdleStrategy)
            .recorderIdleStrategySupplier(options::createIdleStrategy)
            .errorHandler(Throwable::printStackTrace));
  }

  private void launchConsensusModule(IdleStrategy idleStrategy) {
    String udpChannel = options.getEndpoints().getChannel(memberId);
    String ephemeralChannel = options.getEndpoints().getEphemeralChannel(memberId);
    ConsensusModule.Context context = new ConsensusModule.Context();
    // A short heartbeat timeout scales down the intervals that must stay below it.
    long timeoutNs = options.getHeartbeatTimeoutNs();
    context
        .leaderHeartbeatTimeoutNs(timeoutNs)
        .leaderHeartbeatIntervalNs(Math.min(context.leaderHeartbeatIntervalNs(), timeoutNs / 10))
        .electionTimeoutNs(Math.min(context.electionTimeoutNs(), timeoutNs / 2))
        .electionStatusIntervalNs(Math.min(context.electionStatusIntervalNs(), timeoutNs / 10));
    ConsensusModule.launch(
        context
            .aeronDirectoryName(aeronDirectory)
            .clusterDir(new File(dataDirectory, "cluster"))
            .clusterMemberId(memberId)
            .clusterMembers(options.getEndpoints().formatMembers())
            .ingressChannel(udpChannel + "|rcv-wnd=" + options.ingressWindow)
            .egressChannel(udpChannel)
            .consensusChannel(udpChannel + "|term-length=256k|mtu=1408")
            .logChannel(udpChannel + "|term-length=" + options.logTermLength)
            .followerCatchupChannel(udpChannel)
            .leaderArchiveControlChannel(udpChannel + "|term-length=64k|mtu=1408")
            .replicationChannel(ephemeralChannel)
            .archiveContext(createArchiveClientContext())
            .maxConcurrentSessions(2 * options.sessionCount)
            .fileSyncLevel(options.syncLevel)
            .idleStrategySupplier(() -> idleStrategy)
            .errorHandler(Throwable::printStackTrace));
  }

  private void launchService(IdleStrategy idleStrategy) {
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(aeronDirectory)
            .clusterDir(new File(dataDirectory, "cluster"))
            .archiveContext(createArchiveClientContext())
            .clusteredService(new RiskService())
            .idleStrategySupplier(() -> idleStrategy)
            .errorHandler(Throwable::printStackTrace));
  }

  private static AeronArchive.Context createArchiveClientContext() {
    return new AeronArchive.Context()
        .controlRequestChannel(ARCHIVE_LOCAL_CHANNEL)
        .controlResponseChannel(ARCHIVE_LOCAL_CHANNEL);
  }
}
