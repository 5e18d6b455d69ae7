package dev.orderpipe.audit;

import java.io.IOException;
import java.io.OutputStream;

/** The file formats of an export. */
public enum ExportFormat {
  CSV,
  JSONL;

  /** Returns a buffered writer of UTF-8 text. */
  public RowWriter createWriter(OutputStream output) throws IOException {
    return switch (this) {
      case CSV -> new CsvRowWriter(output);
      case JSONL -> new JsonRowWriter(output, /* includesPositions= */ false);
    };
  }
}
