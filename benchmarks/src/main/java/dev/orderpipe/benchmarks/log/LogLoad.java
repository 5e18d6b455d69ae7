package dev.orderpipe.benchmarks.log;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Drives one member. Requests arrive at the leader at a constant rate, and every member measures
 * the time from each arrival to the delivery of its entry.
 */
final class LogLoad implements Agent, LogListener {
  private static final int REQUEST_BYTES = 65;
  private static final int SNAPSHOT_INTERVAL = 2000;

  private final Histogram latenciesNs = new Histogram(3);
  private final Environment environment;
  private final Transport transport;
  private final LogMember log;
  private final Buffer batch;
  private final long arrivalIntervalNs;
  private final long measurementStartNs;
  private final long endNs;
  private long nextArrivalNs;

  LogLoad(
      Environment environment,
      Transport transport,
      LogMember log,
      int rate,
      int seconds,
      int maxPayloadBytes) {
    this.environment = environment;
    this.transport = transport;
    this.log = log;
    batch = new Buffer(maxPayloadBytes);
    environment.getRandom().nextBytes(batch.byteArray());
    arrivalIntervalNs = TimeUnit.SECONDS.toNanos(1) / rate;
    measurementStartNs = getNowNs() + TimeUnit.SECONDS.toNanos(seconds) / 2;
    endNs = getNowNs() + TimeUnit.SECONDS.toNanos(seconds);
  }

  boolean isFinished() {
    return getNowNs() >= endNs;
  }

  String formatReport() {
    long writeCount = getMetric("log_writes_total");
    return String.format(
        Locale.ROOT,
        "requests=%d p50_us=%d p99_us=%d p999_us=%d max_us=%d writes=%d mean_write_us=%d view=%d",
        latenciesNs.getTotalCount(),
        getLatencyUs(50),
        getLatencyUs(99),
        getLatencyUs(99.9),
        getLatencyUs(100),
        writeCount,
        getMetric("log_write_nanoseconds_total") / writeCount / 1000,
        log.getView());
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transport.poll(log) + log.doWork(nowNs);
    while (nextArrivalNs <= nowNs && log.canAppend()) {
      long arrivedCount = (nowNs - nextArrivalNs) / arrivalIntervalNs + 1;
      int requestCount = (int) Math.min(arrivedCount, batch.capacity() / REQUEST_BYTES);
      batch.putLong(0, nextArrivalNs);
      log.append(batch, 0, requestCount * REQUEST_BYTES);
      nextArrivalNs += requestCount * arrivalIntervalNs;
    }
    log.flush();
    transport.flush();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(log.getNextDeadlineNs(), log.canAppend() ? nextArrivalNs : Long.MAX_VALUE);
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    long firstArrivalNs = payload.getLong(offset);
    long firstLatencyNs = getNowNs() - firstArrivalNs;
    for (int i = 0; firstArrivalNs >= measurementStartNs && i < length / REQUEST_BYTES; i++) {
      latenciesNs.recordValue(firstLatencyNs - i * arrivalIntervalNs);
    }
    if (index % SNAPSHOT_INTERVAL == 0) {
      log.saveSnapshot(new byte[0]);
      log.trim(index - SNAPSHOT_INTERVAL);
    }
  }

  @Override
  public void restoreSnapshot(long index, long digest, byte[] state) {}

  @Override
  public void onLeadershipGained(long view) {
    nextArrivalNs = getNowNs();
  }

  @Override
  public void onLeadershipLost() {}

  private long getLatencyUs(double percentile) {
    return latenciesNs.getValueAtPercentile(percentile) / 1000;
  }

  private long getMetric(String name) {
    return environment.getMetrics().register(name).get();
  }

  private long getNowNs() {
    return environment.getClock().getMonotonicNs();
  }
}
