package dev.orderpipe.io.system;

import dev.orderpipe.io.system.linux.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.util.Optional;

/** The system's OpenSSL 3, which stays loaded as long as the process runs. */
final class OpenSsl {
  static final String LIBRARY = "libcrypto.so.3";

  private static final SymbolLookup SYMBOLS = loadLibrary();

  private OpenSsl() {}

  /** Returns false if the library is missing, or was built without the function. */
  static boolean hasFunction(String name) {
    return SYMBOLS.find(name).isPresent();
  }

  static NativeFunction getFunction(String name) {
    return new NativeFunction(SYMBOLS, name);
  }

  @SuppressWarnings("restricted")
  private static SymbolLookup loadLibrary() {
    try {
      return SymbolLookup.libraryLookup(LIBRARY, Arena.global());
    } catch (IllegalArgumentException _) {
      return _ -> Optional.empty();
    }
  }
}
