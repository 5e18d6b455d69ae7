package dev.orderpipe.replica;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.stage.Responder;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stage for tests. Its state is the sum and count of all records, and it emits the running sum. A
 * snapshot has one changing file, and one immutable segment per {@value #SEGMENT_RECORDS} records.
 * A load does not read the segments, as the real stages do not read their old files.
 */
final class SummingMachine implements StateMachine, Responder {
  static final int VALUE_TYPE = 1;
  static final int SEGMENT_RECORDS = 100;
  static final int SEGMENT_BYTES = 4096;

  private final FileStore store;
  private final Worker worker;
  private long sum;
  private long recordCount;

  long releasedSequence;
  int prefetchCount;
  boolean waitingForDisk;
  @Nullable IOException storageFailure;
  boolean drifted;

  SummingMachine(Environment environment, FileStore store, List<StoredFile> files)
      throws IOException {
    this.store = store;
    if (!files.isEmpty()) {
      try (StoredFileReader reader = store.openReader(files.getLast())) {
        sum = reader.readLong();
        recordCount = reader.readLong();
      }
    }
    worker = environment.createWorker("summing", Environment.Priority.BACKGROUND);
  }

  /** Makes every later output wrong. */
  void corruptSum() {
    sum++;
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (storageFailure != null) {
      throw storageFailure;
    }
    return !waitingForDisk;
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    prefetchCount++;
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    for (int i = 0; input.next(); i++) {
      if (input.isFirstInRun()) {
        output.beginRun(input);
      }
      applyRecord(input, output);
      stateHashes[i] = getStateHash();
    }
  }

  private void applyRecord(BatchReader input, BatchWriter output) {
    recordCount++;
    if (input.getType() == VALUE_TYPE) {
      sum += input.getBuffer().getLong(input.getBodyOffset());
      output.getBuffer().putLong(output.getBodyOffset(), sum);
      output.endRecord(VALUE_TYPE, Long.BYTES);
    } else {
      output.copyRecord(input);
    }
  }

  @Override
  public long getStateHash() {
    return 31 * sum + recordCount;
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    long snapshotSum = sum;
    long snapshotCount = recordCount;
    worker.submit(() -> writeFiles(snapshotSum, snapshotCount), onSuccess, onFailure);
  }

  private List<StoredFile> writeFiles(long snapshotSum, long snapshotCount) throws IOException {
    if (drifted) {
      throw new CorruptFileException("sum", "injected drift");
    }
    List<StoredFile> files = new ArrayList<>();
    for (long segment = 1; segment <= snapshotCount / SEGMENT_RECORDS; segment++) {
      long[] content = new long[SEGMENT_BYTES / Long.BYTES];
      Arrays.fill(content, segment);
      files.add(writeFile("segment-" + segment, content));
    }
    files.add(writeFile("sum", snapshotSum, snapshotCount));
    return files;
  }

  private StoredFile writeFile(String name, long... values) throws IOException {
    try (StoredFileWriter writer = store.createWriter(name)) {
      for (long value : values) {
        writer.writeLong(value);
      }
      return writer.finish();
    }
  }

  @Override
  public void setEpoch(int epoch) {}

  @Override
  public void releaseReplies(long confirmedSequence, boolean send) {
    releasedSequence = confirmedSequence;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    throw new AssertionError("no client sends messages, but received type " + type);
  }

  @Override
  public int doWork(long nowNs) {
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    worker.close();
  }
}
