package dev.orderpipe.protocol;

/** Range checks of arguments and settings. All bounds are inclusive. */
public final class Ranges {
  /** A value is outside its range. */
  public static final class OutOfRangeException extends IllegalArgumentException {
    private final String name;

    private OutOfRangeException(String name, String range, long value) {
      super(name + " must be " + range + ", but is " + value);
      this.name = name;
    }

    /** Returns the name of the parameter or configuration key. */
    public String getName() {
      return name;
    }
  }

  private Ranges() {}

  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new OutOfRangeException(name, "between " + min + " and " + max, value);
    }
  }

  public static void checkAtLeast(String name, long value, long min) {
    if (value < min) {
      throw new OutOfRangeException(name, "at least " + min, value);
    }
  }
}
