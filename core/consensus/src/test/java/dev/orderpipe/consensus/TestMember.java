package dev.orderpipe.consensus;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One replica index of a {@link TestGroup}: its disks, and the process that currently uses them.
 */
final class TestMember implements Agent, ReadHandler {
  final String name;
  final SimulatedDisk dataDisk;
  final SimulatedDisk proofDisk;
  final int replicaIndex;
  SimulatedProcess process;
  LogMember log;

  private final TestGroup group;
  private final List<Metrics> metricsOfAllRuns = new ArrayList<>();
  private Transport transport;
  private long nextReadIndex;
  private boolean reading;

  TestMember(TestGroup group, int replicaIndex) {
    this.group = group;
    this.replicaIndex = replicaIndex;
    name = NodeId.of(Role.SEQUENCER, replicaIndex).toString();
    dataDisk = group.simulation.createDisk();
    proofDisk = group.simulation.createDisk();
  }

  /** Has no effect on a running member. */
  void start() throws IOException {
    if (process != null && process.isAlive()) {
      return;
    }
    process = group.simulation.createProcess(name);
    metricsOfAllRuns.add(process.getMetrics());
    transport = group.createTransport(process, replicaIndex);
    log = LogMember.open(replicaIndex, group.settings, process, transport, dataDisk, proofDisk);
    log.setListener(new CheckingListener(log, group.history, group.snapshotInterval));
    transport.getBulkTransport().listen(log);
    reading = false;
    process.start(this);
  }

  void crash() {
    process.crash();
  }

  void losePower() {
    crash();
    dataDisk.losePower();
    proofDisk.erase();
  }

  void replaceMachine() {
    losePower();
    dataDisk.erase();
  }

  boolean isRunning() {
    return process.isAlive() && !process.isPaused();
  }

  /** Returns the sum of a counter over all runs of this member. */
  long getCount(String metricName) {
    return metricsOfAllRuns.stream().mapToLong(metrics -> metrics.register(metricName).get()).sum();
  }

  /** Starts a read whose entries are compared with the history, unless one is outstanding. */
  void startRead(long firstIndex) {
    if (!reading) {
      reading = true;
      nextReadIndex = firstIndex;
      log.readCommitted(firstIndex, this);
    }
  }

  /** Returns the index after the last entry that consecutive reads could supply. */
  long readAllFrom(long firstIndex) {
    long index;
    nextReadIndex = firstIndex;
    do {
      index = nextReadIndex;
      startRead(index);
      group.runUntil(() -> !reading);
    } while (nextReadIndex > index && nextReadIndex <= log.getCommitIndex());
    return nextReadIndex;
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    check(index == nextReadIndex++, "a read has no gap");
    long previousDigest = group.history.getDigest(index - 1);
    group.history.recordDelivery(
        index, BatchDigest.chain(previousDigest, index, 0, view, payload, offset, length));
  }

  @Override
  public void onReadEnd(long nextIndex) {
    check(nextIndex == nextReadIndex, "a read reports where it ended");
    reading = false;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transport.poll(log) + log.doWork(nowNs);
    group.appendPendingEntries(log, transport);
    log.flush();
    transport.flush();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return log.getNextDeadlineNs();
  }

  @Override
  public String toString() {
    return "%s %s view=%d commit=%d last=%d"
        .formatted(
            name,
            isRunning() ? log.getState() : "stopped",
            log.getView(),
            log.getCommitIndex(),
            log.getLastIndex());
  }
}
