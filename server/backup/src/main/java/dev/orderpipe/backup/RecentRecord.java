package dev.orderpipe.backup;

import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The part of an audit record that a cluster keeps: the current and the previous trading day. */
final class RecentRecord {
  private RecentRecord() {}

  /** Returns the files that can hold a record of those days through {@code point}. */
  static List<RecordFile> listFiles(RecordStore record, RestorePoint point) {
    List<RecordFile> files = new ArrayList<>();
    for (RecordFile file : record.listFiles()) {
      if (file.tradingDay() < point.getTradingDay() - 1) {
        files.clear();
      }
      if (file.firstSequence() <= point.getSequence()) {
        files.add(file);
      }
    }
    return files;
  }

  /** Reads those files, turns corrupt parts into gaps, and returns whether there were none. */
  static boolean verifyFiles(RecordStore record, RestorePoint point) throws IOException {
    List<RecordStore.Gap> gaps = record.listGaps();
    for (RecordFile file : listFiles(record, point)) {
      record.excludeCorruptBlocks(file);
    }
    return record.listGaps().equals(gaps);
  }
}
