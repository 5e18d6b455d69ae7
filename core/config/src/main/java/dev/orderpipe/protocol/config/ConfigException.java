package dev.orderpipe.protocol.config;

import java.io.IOException;

/** A missing or invalid configuration. The message names the file, the line and the cause. */
public final class ConfigException extends IOException {
  ConfigException(String message) {
    super(message);
  }
}
