package dev.orderpipe.io.system.linux;

import java.lang.foreign.Linker;

/** Detects whether this process can use {@link Libc}. */
public final class Linux {
  private static final boolean IS_X86_64 = "amd64".equals(System.getProperty("os.arch"));
  private static final boolean IS_AARCH64 = "aarch64".equals(System.getProperty("os.arch"));
  private static final boolean IS_AVAILABLE = detectAvailability();

  public static final int O_DIRECT = IS_AARCH64 ? 0x10000 : 0x4000;

  private Linux() {}

  /** Requires {@code --enable-native-access}, without which the JVM would print a warning. */
  public static boolean isAvailable() {
    return IS_AVAILABLE;
  }

  private static boolean detectAvailability() {
    return "Linux".equals(System.getProperty("os.name"))
        && (IS_X86_64 || IS_AARCH64)
        && Linux.class.getModule().isNativeAccessEnabled()
        // The newest of the functions in use.
        && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();
  }
}
