package dev.orderpipe.audit;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Opens the destinations of exports. */
public final class Exports {
  public static final CSVFormat CSV_FORMAT =
      CSVFormat.RFC4180.builder().setRecordSeparator('\n').get();

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");

  private Exports() {}

  /**
   * Opens {@code file} so that only its owner can read it, or else standard output. Unlike {@code
   * System.out}, the stream reports a failed write.
   */
  public static OutputStream openOutput(@Nullable Path file) throws IOException {
    if (file == null) {
      return new FileOutputStream(FileDescriptor.out);
    }
    if (!Files.exists(file)) {
      Files.createFile(file, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } else if (Files.isRegularFile(file)) {
      Files.setPosixFilePermissions(file, OWNER_ONLY);
    }
    return Files.newOutputStream(file);
  }
}
