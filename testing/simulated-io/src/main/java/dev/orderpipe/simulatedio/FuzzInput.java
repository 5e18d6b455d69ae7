package dev.orderpipe.simulatedio;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;

/** Turns the bytes of a fuzzer into choices. After the last byte, every choice is the first. */
public final class FuzzInput {
  private final ByteBuffer bytes;

  public FuzzInput(byte[] bytes) {
    this.bytes = ByteBuffer.wrap(bytes);
  }

  /** Returns input for running a fuzz target without a fuzzer. */
  public static byte[] generateBytes(long seed, int length) {
    byte[] generated = new byte[length];
    new SplittableRandom(seed).nextBytes(generated);
    return generated;
  }

  public boolean hasRemaining() {
    return bytes.hasRemaining();
  }

  /** Returns a number below {@code bound}. Consumes as many bytes as that needs, at least one. */
  public int readChoice(int bound) {
    long value = 0;
    long range = 1;
    do {
      value = (value << Byte.SIZE) | (hasRemaining() ? Byte.toUnsignedInt(bytes.get()) : 0);
      range <<= Byte.SIZE;
    } while (range < bound);
    return (int) (value % bound);
  }

  public <T> T readElement(List<T> elements) {
    return elements.get(readChoice(elements.size()));
  }

  /** Copies fewer than {@code bound} bytes to {@code target}, and returns their number. */
  public int readBytes(byte[] target, int offset, int bound) {
    int length = Math.min(readChoice(bound), bytes.remaining());
    bytes.get(target, offset, length);
    return length;
  }
}
