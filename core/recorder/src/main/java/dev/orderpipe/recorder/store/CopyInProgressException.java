package dev.orderpipe.recorder.store;

import java.io.IOException;

/** A record file cannot be deleted yet, because its copy to the archive still runs. */
public final class CopyInProgressException extends IOException {
  private static final long serialVersionUID = 1;

  public CopyInProgressException(String fileName) {
    super(fileName + " is being copied to the archive");
  }
}
