package dev.orderpipe.sequencer;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.sequencer.stream.Stamper;
import org.jspecify.annotations.Nullable;

/**
 * Lets one sequencer continue the log of an earlier release. Its entries stay in the log and pass
 * through the stages, until the first leader ends them with one more. Polling thread only.
 */
public interface LogMigration extends SequencerState.LegacyDecoder {
  /** For a log that this build has written from its first entry on. */
  LogMigration NONE =
      new LogMigration() {
        @Override
        public byte[] convertSnapshot(long index, byte[] snapshot) {
          return snapshot;
        }

        @Override
        public @Nullable ControlRecord decodeRecord(BatchReader batch) {
          throw new IllegalStateException("sequence " + batch.getSequence() + " needs a migration");
        }

        @Override
        public int getDayNumber() {
          return 0;
        }

        @Override
        public void stampNextEntry(Stamper stamper) {
          throw new IllegalStateException("the log needs a migration");
        }
      };

  /** Returns {@code snapshot}, which follows entry {@code index}, in the format of this build. */
  byte[] convertSnapshot(long index, byte[] snapshot);

  /**
   * Returns the effect on the state of the record that a legacy {@code batch} is on, if it has one.
   * Is called once for each committed record, in order.
   */
  @Override
  @Nullable ControlRecord decodeRecord(BatchReader batch);

  /** Returns the number of the trading day after the last legacy entry, counted from 1. */
  int getDayNumber();

  /**
   * Appends one entry. Requires that the stamper's state {@link
   * SequencerState#endsWithLegacyEntry}.
   */
  void stampNextEntry(Stamper stamper);
}
