package dev.orderpipe.cli.support;

import dev.orderpipe.protocol.AccountIds;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts an account's number or name. */
public final class AccountConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      return AccountIds.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
