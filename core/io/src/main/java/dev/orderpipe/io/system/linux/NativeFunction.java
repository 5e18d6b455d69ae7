package dev.orderpipe.io.system.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * A function of the C library with up to six integer or pointer parameters. On 64-bit Unix systems
 * these are passed in registers, and surplus ones are ignored. So all functions share two method
 * handles, which saves the start-up time of linking each.
 */
@SuppressWarnings("restricted")
public final class NativeFunction {
  private static final Linker LINKER = Linker.nativeLinker();
  private static final FunctionDescriptor SIGNATURE =
      FunctionDescriptor.of(
          JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle DOWNCALL = LINKER.downcallHandle(SIGNATURE);

  /** Allocates in each call, unless the JIT compiler's escape analysis succeeds. */
  private static final MethodHandle DOWNCALL_WITH_ERRNO =
      LINKER.downcallHandle(SIGNATURE, Linker.Option.captureCallState("errno"));

  private static final NativeFunction STRERROR = new NativeFunction("strerror");

  private final MemorySegment function;

  public NativeFunction(String name) {
    this(LINKER.defaultLookup(), name);
  }

  public NativeFunction(SymbolLookup library, String name) {
    function = library.findOrThrow(name);
  }

  public int call(long a, long b) {
    return call(a, b, 0, 0, 0);
  }

  public int call(long a, long b, long c) {
    return call(a, b, c, 0, 0);
  }

  /** Returns the function's result, which is negative on failure. Does not allocate. */
  public int call(long a, long b, long c, long d, long e) {
    return (int) callForAddress(a, b, c, d, e, 0);
  }

  /** Calls a function that returns a pointer. */
  public long callForAddress(long a, long b) {
    return callForAddress(a, b, 0, 0, 0, 0);
  }

  public long callForAddress(long a, long b, long c, long d, long e, long f) {
    try {
      return (long) DOWNCALL.invokeExact(function, a, b, c, d, e, f);
    } catch (Throwable failure) {
      throw wrapFailure(failure);
    }
  }

  /** Throws on failure, with the text of {@code errno} as the message. */
  public int callChecked(long... arguments) throws IOException {
    long[] padded = Arrays.copyOf(arguments, 5);
    MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    int result = callWithErrno(errno, padded[0], padded[1], padded[2], padded[3], padded[4]);
    if (result < 0) {
      throw new IOException(describeError(errno.get(JAVA_INT, 0)));
    }
    return result;
  }

  public static String describeError(int errno) {
    return MemorySegment.ofAddress(STRERROR.callForAddress(errno, 0))
        .reinterpret(1024)
        .getString(0);
  }

  private int callWithErrno(MemorySegment errno, long a, long b, long c, long d, long e) {
    try {
      return (int) (long) DOWNCALL_WITH_ERRNO.invokeExact(function, errno, a, b, c, d, e, 0L);
    } catch (Throwable failure) {
      throw wrapFailure(failure);
    }
  }

  private static IllegalStateException wrapFailure(Throwable failure) {
    return new IllegalStateException("a call to the C library failed", failure);
  }
}
