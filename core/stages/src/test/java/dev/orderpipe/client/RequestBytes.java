package dev.orderpipe.client;

import dev.orderpipe.protocol.record.BatchLayout;
import java.util.Arrays;

/** Gives tests the record of a request, which the library does not publish. */
public final class RequestBytes {
  private RequestBytes() {}

  public static byte[] copyRecord(Request request) {
    return Arrays.copyOf(
        request.getRecord().byteArray(), BatchLayout.getRecordLength(request.getRecord(), 0));
  }
}
