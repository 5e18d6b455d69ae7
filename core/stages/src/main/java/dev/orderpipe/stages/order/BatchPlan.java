package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.storage.index.Lookup;
import dev.orderpipe.storage.index.LookupBatch;
import org.agrona.collections.IntArrayList;

/** The index lookups of one batch, computed before it is applied. */
final class BatchPlan {
  private static final int NO_LOOKUP = -1;

  private final RecordValidator validator = new RecordValidator();

  private final LookupBatch lookups = new LookupBatch();

  private final IntArrayList firstLookupIndexes = new IntArrayList();
  private long firstSequence;

  boolean isFor(BatchReader batch) {
    return firstSequence == batch.getFirstSequence();
  }

  /** Plans {@code batch}, and leaves its cursor before the first record. */
  void build(BatchReader batch, RequestHasher initialHasher) {
    firstSequence = batch.getFirstSequence();
    lookups.clear();
    firstLookupIndexes.clear();
    RequestHasher hasher = initialHasher;
    batch.reset();
    while (batch.next()) {
      boolean isValid = validator.validate(batch) == Reason.OK;
      int idOffset = isValid ? RequestFields.getIdOffset(batch.getType()) : RequestFields.NO_ID;
      firstLookupIndexes.addInt(idOffset == RequestFields.NO_ID ? NO_LOOKUP : lookups.size());
      if (idOffset != RequestFields.NO_ID) {
        hasher.addLookups(lookups, batch, idOffset);
      } else if (isValid && batch.getType() == ConfigureDecoder.TEMPLATE_ID) {
        hasher = hasher.configure(batch);
      }
    }
    batch.reset();
  }

  LookupBatch getLookups() {
    return lookups;
  }

  /** Returns whether the record is valid and has a request ID. */
  boolean hasLookup(BatchReader input) {
    return firstLookupIndexes.getInt(getRecordIndex(input)) != NO_LOOKUP;
  }

  Lookup getIdLookup(BatchReader input) {
    return lookups.get(firstLookupIndexes.getInt(getRecordIndex(input)));
  }

  /** Returns the lookup of a cancel's order ID. */
  Lookup getOrderIdLookup(BatchReader input) {
    return lookups.get(firstLookupIndexes.getInt(getRecordIndex(input)) + 1);
  }

  private int getRecordIndex(BatchReader input) {
    return (int) (input.getSequence() - firstSequence);
  }
}
