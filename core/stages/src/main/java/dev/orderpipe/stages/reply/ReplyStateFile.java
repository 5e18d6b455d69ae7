package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/** The file of a snapshot that has the reply stage's state beside the pages of its decisions. */
record ReplyStateFile(long firstKeptSequence, ReplySessionTable sessions) {
  private static final String NAME = "reply-state";

  /** Returns the initial state if {@code snapshot} is empty. Blocking. */
  static ReplyStateFile read(FileStore store, List<StoredFile> snapshot) throws IOException {
    ReplySessionTable sessions = new ReplySessionTable();
    for (StoredFile file : snapshot) {
      if (file.name().equals(NAME)) {
        try (StoredFileReader reader = store.openReader(file)) {
          DataInputStream input =
              new DataInputStream(new ByteArrayInputStream(reader.readAllBytes()));
          long firstKeptSequence = input.readLong();
          sessions.readFrom(input);
          return new ReplyStateFile(firstKeptSequence, sessions);
        }
      }
    }
    return new ReplyStateFile(1, sessions);
  }

  /**
   * Returns the task that writes the file. It copies the sessions at once: they hold only the
   * replies that are still in flight.
   */
  Worker.Task<StoredFile> captureFile(FileStore store) {
    ReplySessionTable.Capture capture = sessions.captureSessions();
    return () -> {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      DataOutputStream data = new DataOutputStream(bytes);
      data.writeLong(firstKeptSequence);
      capture.writeTo(data);
      try (StoredFileWriter output = store.createWriter(NAME)) {
        output.write(bytes.toByteArray());
        return output.finish();
      }
    };
  }
}
