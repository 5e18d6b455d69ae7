package dev.orderpipe.simulator.cluster;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices for scenarios. */
public final class Draws {
  private Draws() {}

  /** Gives every order of magnitude between the positive bounds the same probability. */
  public static int drawLogUniform(RandomGenerator random, int min, int max) {
    return (int) Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
