package dev.orderpipe.io.system.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/** A Linux io_uring instance for one write at a time. The offsets are those of linux/io_uring.h. */
@SuppressWarnings("restricted")
final class IoUring implements AutoCloseable {
  private static final NativeFunction SYSCALL = new NativeFunction("syscall");
  private static final NativeFunction MMAP = new NativeFunction("mmap");
  private static final NativeFunction MUNMAP = new NativeFunction("munmap");

  private static final int SYS_IO_URING_SETUP = 425;
  private static final int SYS_IO_URING_ENTER = 426;
  private static final int SYS_IO_URING_REGISTER = 427;
  private static final int IORING_REGISTER_EVENTFD = 4;
  private static final byte IORING_OP_WRITE = 23;
  private static final long IORING_OFF_SQES = 0x1000_0000;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;

  /** Marks Linux 5.12, which has every other feature in use. */
  private static final int IORING_FEAT_NATIVE_WORKERS = 1 << 9;

  private static final int PARAMS_BYTES = 120;
  private static final int PARAMS_FEATURES = 20;
  private static final int PARAMS_SQ_TAIL = 44;
  private static final int PARAMS_CQ_HEAD = 80;
  private static final int PARAMS_CQ_TAIL = 84;
  private static final int PARAMS_CQES = 100;

  private static final int SQE_BYTES = 64;
  private static final int SQE_DESCRIPTOR = 4;
  private static final int SQE_POSITION = 8;
  private static final int SQE_ADDRESS = 16;
  private static final int SQE_LENGTH = 24;

  /** The kernel makes the completion queue twice as long as the submission queue. */
  private static final int CQE_COUNT = 2;

  private static final long CQE_BYTES = 16;
  private static final int CQE_RESULT = 8;

  private final NativeStruct parameters = new NativeStruct(PARAMS_BYTES);
  private final int descriptor;
  private MemorySegment queues = MemorySegment.NULL;
  private MemorySegment submission = MemorySegment.NULL;

  /** The number of results taken, modulo 2^32 like the kernel's queue positions. */
  private int resultCount;

  /**
   * Each completion signals the eventfd {@code eventDescriptor}.
   *
   * @throws IOException if the kernel is too old, or forbids io_uring as most containers do
   */
  IoUring(int eventDescriptor) throws IOException {
    descriptor = SYSCALL.callChecked(SYS_IO_URING_SETUP, 1, parameters.address);
    try (Arena arena = Arena.ofConfined()) {
      if ((getParameter(PARAMS_FEATURES) & IORING_FEAT_NATIVE_WORKERS) == 0) {
        throw new IOException("the kernel is older than Linux 5.12");
      }
      queues = mapRegion(0, getParameter(PARAMS_CQES) + CQE_COUNT * CQE_BYTES);
      submission = mapRegion(IORING_OFF_SQES, SQE_BYTES);
      long argument = arena.allocateFrom(JAVA_INT, eventDescriptor).address();
      SYSCALL.callChecked(SYS_IO_URING_REGISTER, descriptor, IORING_REGISTER_EVENTFD, argument, 1);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns whether the kernel took the write. The previous result must have been taken. */
  boolean trySubmitWrite(int fileDescriptor, long position, long sourceAddress, int length) {
    submission.set(JAVA_BYTE, 0, IORING_OP_WRITE);
    submission.set(JAVA_INT, SQE_DESCRIPTOR, fileDescriptor);
    submission.set(JAVA_LONG, SQE_POSITION, position);
    submission.set(JAVA_LONG, SQE_ADDRESS, sourceAddress);
    submission.set(JAVA_INT, SQE_LENGTH, length);
    queues.set(JAVA_INT, getParameter(PARAMS_SQ_TAIL), resultCount + 1);
    return SYSCALL.call(SYS_IO_URING_ENTER, descriptor, 1) == 1;
  }

  /** Returns whether the submitted write has ended. Makes no system call. */
  boolean hasResult() {
    int tail = queues.get(JAVA_INT, getParameter(PARAMS_CQ_TAIL));
    VarHandle.acquireFence();
    return tail != resultCount;
  }

  /** Returns the number of bytes written, or a negated errno. Requires {@link #hasResult}. */
  int takeResult() {
    long offset = getParameter(PARAMS_CQES) + Math.floorMod(resultCount, CQE_COUNT) * CQE_BYTES;
    int result = queues.get(JAVA_INT, offset + CQE_RESULT);
    queues.set(JAVA_INT, getParameter(PARAMS_CQ_HEAD), ++resultCount);
    return result;
  }

  @Override
  public void close() {
    MUNMAP.call(queues.address(), queues.byteSize());
    MUNMAP.call(submission.address(), submission.byteSize());
    queues = MemorySegment.NULL;
    submission = MemorySegment.NULL;
    Libc.closeDescriptor(descriptor);
  }

  private MemorySegment mapRegion(long offset, long length) throws IOException {
    long address = MMAP.callForAddress(0, length, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
    if (address == MAP_FAILED) {
      throw new IOException("cannot map " + length + " bytes of an io_uring instance");
    }
    return MemorySegment.ofAddress(address).reinterpret(length);
  }

  private int getParameter(int offset) {
    return parameters.bytes.getInt(offset);
  }
}
