package dev.orderpipe.audit;

/** Rows that may be those of a lost history, because of {@code cause}. The bounds are inclusive. */
record UnprovedRows(long firstSequence, long lastSequence, String cause) {
  static UnprovedRows createBeforeGap(long firstSequence, long lastSequence) {
    return new UnprovedRows(
        firstSequence, lastSequence, "no hash chain leads from them to the newest local rows");
  }

  static String describeOmission(String subject) {
    return "omitted "
        + subject
        + ", which may be of a lost history. Copy the missing files into the archive, or add"
        + " --include-unproved";
  }
}
