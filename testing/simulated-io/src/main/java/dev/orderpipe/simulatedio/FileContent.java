package dev.orderpipe.simulatedio;

import static dev.orderpipe.io.Disk.BLOCK_SIZE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The bytes of one file, as the page cache and as the device hold them. Blocks are immutable, so
 * copies share them and zero-filled ranges take no memory. Bytes beyond the length are zero.
 */
final class FileContent {
  private static final int SECTOR_SIZE = 512;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_SIZE];
  private static final double[] SECTOR_LOSS_PROBABILITIES = {0, 0.1, 0.5, 1};

  private final List<byte[]> blocks = new ArrayList<>();

  /** The content on the device of each block that was changed since its last sync. */
  private final NavigableMap<Integer, byte[]> durableBlocks = new TreeMap<>();

  private long length;
  private long durableLength;

  long getLength() {
    return length;
  }

  /** Returns a fully synced copy. */
  FileContent createCopy() {
    FileContent copy = new FileContent();
    copy.blocks.addAll(blocks);
    copy.length = length;
    copy.durableLength = length;
    return copy;
  }

  void read(long position, byte[] target, int offset, int byteCount) {
    for (int done = 0; done < byteCount; ) {
      int start = (int) ((position + done) % BLOCK_SIZE);
      int count = Math.min(byteCount - done, BLOCK_SIZE - start);
      System.arraycopy(
          getBlock(toBlockIndex(position + done)), start, target, offset + done, count);
      done += count;
    }
  }

  void write(long position, byte[] source, int offset, int byteCount) {
    for (int done = 0; done < byteCount; ) {
      int index = toBlockIndex(position + done);
      int start = (int) ((position + done) % BLOCK_SIZE);
      int count = Math.min(byteCount - done, BLOCK_SIZE - start);
      int from = offset + done;
      if (!Arrays.equals(source, from, from + count, getBlock(index), start, start + count)) {
        byte[] block = getBlock(index).clone();
        System.arraycopy(source, from, block, start, count);
        replaceCachedBlock(index, block);
      }
      done += count;
      length = Math.max(length, position + done);
    }
  }

  void truncate(long newLength) {
    if (newLength >= length) {
      return;
    }
    int lastIndex = toBlockIndex(newLength);
    byte[] lastBlock = getBlock(lastIndex).clone();
    Arrays.fill(lastBlock, (int) (newLength % BLOCK_SIZE), BLOCK_SIZE, (byte) 0);
    replaceCachedBlock(lastIndex, lastBlock);
    for (int index = lastIndex + 1; index < blocks.size(); index++) {
      replaceCachedBlock(index, ZERO_BLOCK);
    }
    length = newLength;
  }

  void sync() {
    durableBlocks.clear();
    durableLength = length;
  }

  /** Makes a block-aligned range durable. */
  void syncRange(long position, int byteCount) {
    durableBlocks.subMap(toBlockIndex(position), toBlockIndex(position + byteCount)).clear();
    durableLength = Math.max(durableLength, position + byteCount);
  }

  /** Keeps all, some or none of the unsynced sectors, and the old or the new length. */
  void losePower(RandomGenerator random) {
    double lossProbability =
        SECTOR_LOSS_PROBABILITIES[random.nextInt(SECTOR_LOSS_PROBABILITIES.length)];
    durableBlocks.forEach(
        (index, durableBlock) -> {
          byte[] block = getBlock(index).clone();
          for (int start = 0; start < BLOCK_SIZE; start += SECTOR_SIZE) {
            if (random.nextDouble() < lossProbability) {
              System.arraycopy(durableBlock, start, block, start, SECTOR_SIZE);
            }
          }
          setBlock(index, block);
        });
    long survivingLength = random.nextDouble() < lossProbability ? durableLength : length;
    length = Math.max(length, durableLength);
    truncate(survivingLength);
    sync();
  }

  /** Flips a bit of a non-zero byte, since padding is rarely read. Returns false if none exists. */
  boolean flipRandomBit(RandomGenerator random) {
    int[] indexes =
        IntStream.range(0, blocks.size())
            .filter(index -> !Arrays.equals(blocks.get(index), ZERO_BLOCK))
            .toArray();
    if (indexes.length == 0) {
      return false;
    }
    int index = indexes[random.nextInt(indexes.length)];
    byte[] block = getBlock(index);
    int[] offsets = IntStream.range(0, BLOCK_SIZE).filter(offset -> block[offset] != 0).toArray();
    flipBit(
        (long) index * BLOCK_SIZE + offsets[random.nextInt(offsets.length)],
        random.nextInt(Byte.SIZE));
    return true;
  }

  void flipBit(long position, int bitIndex) {
    byte[] block = getBlock(toBlockIndex(position)).clone();
    block[(int) (position % BLOCK_SIZE)] ^= (byte) (1 << bitIndex);
    setBlock(toBlockIndex(position), block);
  }

  private void replaceCachedBlock(int index, byte[] block) {
    durableBlocks.putIfAbsent(index, getBlock(index));
    setBlock(index, block);
  }

  private byte[] getBlock(int index) {
    return index < blocks.size() ? blocks.get(index) : ZERO_BLOCK;
  }

  private void setBlock(int index, byte[] block) {
    while (blocks.size() <= index) {
      blocks.add(ZERO_BLOCK);
    }
    blocks.set(index, block);
  }

  private static int toBlockIndex(long position) {
    return Math.toIntExact(position / BLOCK_SIZE);
  }
}
