package dev.orderpipe.workload.model;

/** The limits of single orders, of an account or the firm. A value of 0 is not set. */
public record ModelLimits(
    long maxQuantity, long maxValue, int collarBasisPoints, int maxDuplicates) {
  public static final ModelLimits NONE = new ModelLimits(0, 0, 0, 0);

  /** Returns these limits, with the value of {@code other} for each that is {@code absentValue}. */
  ModelLimits fillFrom(ModelLimits other, int absentValue) {
    return new ModelLimits(
        maxQuantity == absentValue ? other.maxQuantity : maxQuantity,
        maxValue == absentValue ? other.maxValue : maxValue,
        collarBasisPoints == absentValue ? other.collarBasisPoints : collarBasisPoints,
        maxDuplicates == absentValue ? other.maxDuplicates : maxDuplicates);
  }
}
