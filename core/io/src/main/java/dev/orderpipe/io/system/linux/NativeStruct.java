package dev.orderpipe.io.system.linux;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Zeroed memory for a C structure. The address is valid while this object is reachable. */
public final class NativeStruct {
  public final ByteBuffer bytes;
  public final long address;

  public NativeStruct(int length) {
    bytes = ByteBuffer.allocateDirect(length).order(ByteOrder.nativeOrder());
    address = MemorySegment.ofBuffer(bytes).address();
  }
}
