package dev.orderpipe.gateway.fix.codec;

/** A connection's input is not a stream of FIX messages of the permitted size. */
public final class FramingException extends Exception {
  FramingException(String message) {
    super(message);
  }
}
