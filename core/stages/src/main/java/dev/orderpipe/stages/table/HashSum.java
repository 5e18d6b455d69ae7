package dev.orderpipe.stages.table;

/** One table's content hash, which also keeps the total of its {@link TableSet} current. */
final class HashSum {
  /** The sum of several tables' hashes. */
  static final class Total {
    private long value;

    long getValue() {
      return value;
    }
  }

  private final Total total;
  private long value;

  HashSum(Total total) {
    this.total = total;
  }

  long getValue() {
    return value;
  }

  void addTerm(long term) {
    value += term;
    total.value += term;
  }
}
