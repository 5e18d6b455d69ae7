package dev.orderpipe.io.system;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Zeroed memory for a C structure. The address is valid while this object is reachable. */
final class NativeStruct {
  final ByteBuffer bytes;
  final long address;

  NativeStruct(int length) {
    bytes = ByteBuffer.allocateDirect(length).order(ByteOrder.nativeOrder());
    address = MemorySegment.ofBuffer(bytes).address();
  }
}
