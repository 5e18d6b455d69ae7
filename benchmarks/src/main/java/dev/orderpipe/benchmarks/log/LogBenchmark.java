package dev.orderpipe.benchmarks.log;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times the replicated log alone: three members in one process, with real sockets and disks. */
@Command(name = "run-log commit", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LogBenchmark implements Callable<Integer> {
  @Parameters(index = "0", description = "A new directory on the disk to measure.")
  Path dataDirectory = Path.of("");

  @Parameters(index = "1", description = "A new directory in memory, such as under /dev/shm.")
  Path proofDirectory = Path.of("");

  @Option(names = "--rate", description = "Requests of 65 bytes per second.")
  int rate = 400_000;

  @Option(names = "--seconds", description = "The duration; the second half is measured.")
  int seconds = 20;

  @Option(names = "--writes-in-flight")
  int writesInFlight = 2;

  @Option(names = "--pipeline-depth")
  int pipelineDepth = 1;

  @Option(names = "--retention-mib", description = "Segments are recycled beyond this size.")
  long retentionMib = 256;

  @Option(names = "--datagram-bytes")
  int datagramBytes = Limits.MAX_DATAGRAM_BYTES;

  @Option(names = "--base-port")
  int basePort = 11_000;

  private final Key key = Key.generate(new SecureRandom());

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LogBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    List<Future<String>> reports = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (NodeId node : NodeId.getGroup(Role.SEQUENCER)) {
        reports.add(threads.submit(() -> node + " " + runMember(node)));
      }
    }
    for (Future<String> report : reports) {
      System.out.println(report.get());
    }
    return 0;
  }

  private String runMember(NodeId node) throws IOException {
    try (var environment = new SystemEnvironment();
        var dataDisk = new FileDisk(dataDirectory.resolve(node.toString()));
        var proofDisk = new FileDisk(proofDirectory.resolve(node.toString()))) {
      LogDisks.format(dataDisk);
      Transport transport = createTransport(environment, node);
      try (LogMember log =
              LogMember.open(
                  node.replicaIndex(),
                  createSettings(),
                  environment,
                  transport,
                  dataDisk,
                  proofDisk);
          var _ = transport.getBulkTransport().listen(log)) {
        LogLoad load =
            new LogLoad(
                environment,
                transport,
                log,
                rate,
                seconds,
                Limits.getMaxPayloadBytes(Limits.getPacketBytes(datagramBytes)));
        log.setListener(load);
        while (!load.isFinished()) {
          environment.runCycle(load);
        }
        return load.formatReport();
      }
    }
  }

  private LogSettings createSettings() {
    LogSettings defaults =
        LogSettings.createDefault(Limits.getMaxPayloadBytes(Limits.getPacketBytes(datagramBytes)))
            .withRetentionBytes(retentionMib << 20);
    return new LogSettings(
        defaults.store().withMaxWritesInFlight(writesInFlight),
        pipelineDepth,
        defaults.repairBytes());
  }

  private Transport createTransport(SystemEnvironment environment, NodeId node) throws IOException {
    List<InetSocketAddress> addresses =
        IntStream.range(basePort, basePort + NodeId.COUNT)
            .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .toList();
    DatagramSocket socket =
        environment.getNetwork().openDatagramSocket(addresses.get(node.index()));
    var settings = new TransportSettings(1, 0, addresses, datagramBytes);
    return Transport.forNode(environment, socket, settings, node, key);
  }
}
