package dev.orderpipe.node.slot;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SlotTableFile;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the tables of one partition, one at a time. Their senders repeat those that it drops. */
final class SlotTableWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SlotTableWriter.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final SlotTableFile file;
  private final Disk disk;
  private final Worker worker;
  private final Clock clock;
  private long nextWriteNs;
  private boolean isFailing;

  SlotTableWriter(SlotTableFile file, Disk disk, Worker worker, Clock clock) {
    this.file = file;
    this.disk = disk;
    this.worker = worker;
    this.clock = clock;
  }

  /** Returns whether the last write failed. */
  boolean isFailing() {
    return isFailing;
  }

  /** Calls one of the callbacks on the polling thread, unless the table is dropped. */
  void storeTable(SlotTable table, Consumer<SlotTable> onDurable, Consumer<SlotTable> onFailure) {
    if (clock.getMonotonicNs() < nextWriteNs) {
      return;
    }
    nextWriteNs = Long.MAX_VALUE;
    worker.submit(new WriteJob(table, onDurable, onFailure));
  }

  /**
   * A class, because linking lambdas would stall all nodes of a partition at its first replacement.
   */
  private final class WriteJob implements Worker.Job {
    private final SlotTable table;
    private final Consumer<SlotTable> onDurable;
    private final Consumer<SlotTable> onFailure;

    WriteJob(SlotTable table, Consumer<SlotTable> onDurable, Consumer<SlotTable> onFailure) {
      this.table = table;
      this.onDurable = onDurable;
      this.onFailure = onFailure;
    }

    @Override
    public void run() throws IOException {
      file.writeTable(disk, table);
    }

    @Override
    public void complete(@Nullable IOException failure) {
      isFailing = failure != null;
      if (failure == null) {
        nextWriteNs = 0;
        onDurable.accept(table);
      } else {
        nextWriteNs = clock.getMonotonicNs() + RETRY_DELAY_NS;
        LOG.warn("Cannot write {}: {}", file.getName(), failure.toString());
        onFailure.accept(table);
      }
    }
  }
}
