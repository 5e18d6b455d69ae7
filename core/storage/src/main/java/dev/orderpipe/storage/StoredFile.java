package dev.orderpipe.storage;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A reference to an immutable file of a {@link FileStore}.
 *
 * @param name what the file is to its owner; it has no effect on the file's location
 * @param length the number of content bytes, excluding the {@link FileHeader}
 * @param hash the hash of the content, which identifies the file in every store
 */
public record StoredFile(String name, long length, ContentHash hash) {
  public StoredFile {
    checkAtLeast("length", length, 0);
  }

  /** Reads what {@link #writeTo} wrote. */
  public static StoredFile readFrom(DataInput input) throws IOException {
    String name = input.readUTF();
    long length = input.readLong();
    if (length < 0) {
      throw new CorruptFileException(name, "negative length " + length);
    }
    return new StoredFile(name, length, new ContentHash(input.readLong(), input.readLong()));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeUTF(name);
    output.writeLong(length);
    output.writeLong(hash.high());
    output.writeLong(hash.low());
  }

  @Override
  public String toString() {
    return name + " (" + hash + ")";
  }
}
