package dev.orderpipe.storage;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;
import static dev.orderpipe.protocol.Ranges.checkRange;

/**
 * The sizes of the request index and the decision store. {@code runBits} and {@code
 * decisionPageBits} are part of the file format, so only tests change them.
 *
 * @param runBits the base-2 logarithm of the number of request IDs per run file
 * @param decisionPageBits the base-2 logarithm of the number of decisions per file
 * @param indexMemoryCapBytes the limit of the index memory that grows with the number of IDs
 */
public record StorageSettings(int runBits, int decisionPageBits, long indexMemoryCapBytes) {
  private static final int MIN_BITS = 4;
  private static final int MAX_RUN_BITS = 20;
  private static final int MAX_DECISION_PAGE_BITS = 22;

  public StorageSettings {
    checkRange("runBits", runBits, MIN_BITS, MAX_RUN_BITS);
    checkRange("decisionPageBits", decisionPageBits, MIN_BITS, MAX_DECISION_PAGE_BITS);
    checkAtLeast("indexMemoryCapBytes", indexMemoryCapBytes, 0);
  }

  public static StorageSettings createDefault(long indexMemoryCapBytes) {
    return new StorageSettings(MAX_RUN_BITS, MAX_DECISION_PAGE_BITS, indexMemoryCapBytes);
  }
}
