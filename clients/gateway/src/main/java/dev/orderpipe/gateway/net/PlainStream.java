package dev.orderpipe.gateway.net;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** An unencrypted connection. */
record PlainStream(SocketChannel channel) implements ByteStream {
  /**
   * About 25 requests, which bounds both a connection's memory and its time slice in an overload.
   */
  private static final int READ_BYTES = 4 << 10;

  @Override
  public int getReadSize() {
    return READ_BYTES;
  }

  @Override
  public boolean readBytes(ByteBuffer target) throws IOException {
    if (channel.read(target) < 0) {
      throw new EOFException("the client has closed the connection");
    }
    return false;
  }

  @Override
  public boolean writeBytes(ByteBuffer source) throws IOException {
    if (source.hasRemaining()) {
      channel.write(source);
    }
    return !source.hasRemaining();
  }
}
