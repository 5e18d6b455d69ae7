package dev.orderpipe.stages.fuzz;

import static dev.orderpipe.stages.fuzz.RecordGenerator.FIRST_DAY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fuzz target of the record decoders and the three state machines. No record may make one
 * throw, and batch boundaries, index sizes and reloads must not change any digest.
 */
public final class StagesFuzzer {
  private static final int MAX_BATCH_RECORDS = 32;
  private static final int MEAN_BATCHES_PER_RELOAD = 16;

  private StagesFuzzer() {}

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
    FuzzInput input = new FuzzInput(bytes);
    RecordGenerator generator = new RecordGenerator(input);
    try (StageChain reference = new StageChain(new StorageSettings(12, 4, Long.MAX_VALUE));
        StageChain subject = new StageChain(new StorageSettings(4, 4, 0))) {
      for (StageChain chain : List.of(reference, subject)) {
        chain.decideRecord(LoggedRecord.createConfigure(1));
        chain.decideRecord(LoggedRecord.createTradingDayChanged(FIRST_DAY, FIRST_DAY, 0));
      }
      while (input.hasRemaining()) {
        int recordCount = 1 + input.readChoice(MAX_BATCH_RECORDS);
        List<LoggedRecord> batch =
            Stream.generate(generator::readRecord).limit(recordCount).toList();
        subject.applyRecords(batch);
        for (LoggedRecord record : batch) {
          reference.applyRecords(List.of(record));
        }
        assertEquals(reference.listDigests(), subject.listDigests());
        if (input.readChoice(MEAN_BATCHES_PER_RELOAD) == 1) {
          subject.reloadFromSnapshots();
        }
      }
    }
  }
}
