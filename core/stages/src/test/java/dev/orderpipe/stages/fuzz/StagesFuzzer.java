package dev.orderpipe.stages.fuzz;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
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
    try (Pipeline reference = new Pipeline(new StorageSettings(12, 4, Long.MAX_VALUE));
        Pipeline subject = new Pipeline(new StorageSettings(4, 4, 0))) {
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

  private static final class Pipeline implements AutoCloseable {
    private final StageHost order;
    private final StageHost risk;
    private final StageHost reply;
    private final List<StageHost> stages;

    Pipeline(StorageSettings settings) throws IOException {
      order =
          new StageHost(
              (environment, store, files) ->
                  OrderStateMachine.load(environment, store, settings, files));
      risk =
          new StageHost(
              (environment, store, files) ->
                  RiskStateMachine.load(environment, store, files).machine());
      reply =
          new StageHost(
              (environment, store, files) ->
                  ReplyStateMachine.load(environment, store, settings, files));
      stages = List.of(order, risk, reply);
      applyRecords(List.of(LoggedRecord.createConfigure(1)));
    }

    void applyRecords(List<LoggedRecord> records) throws IOException {
      reply.applyBatch(risk.applyBatch(order.applyRecords(records)));
    }

    void reloadFromSnapshots() throws IOException {
      for (StageHost stage : stages) {
        stage.reloadFromSnapshot();
      }
    }

    List<Long> listDigests() {
      return stages.stream().map(StageHost::getStageDigest).toList();
    }

    @Override
    public void close() {
      stages.forEach(StageHost::close);
    }
  }
}
