package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.fix.codec.TagNames;

/** A field or a value that is valid in FIX, but that the pipeline does not implement. */
final class UnsupportedFieldException extends IllegalArgumentException {
  UnsupportedFieldException(int tag) {
    super("unsupported " + TagNames.getName(tag));
  }

  UnsupportedFieldException(int tag, CharSequence value, String supportedValues) {
    super("unsupported " + TagNames.getName(tag) + " " + value + "; supported: " + supportedValues);
  }
}
