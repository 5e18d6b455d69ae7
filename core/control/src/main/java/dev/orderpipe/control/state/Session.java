package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The latest session of one session ID.
 *
 * @param number the sequence number of the record that opened or closed it
 * @param nonce identifies the client that opened it
 * @param address the client's address, or null once the session is closed
 */
public record Session(long number, long nonce, @Nullable InetSocketAddress address) {
  static final Session UNUSED = new Session(0, 0, null);
  static final int MAX_ENCODED_BYTES = 2 * Long.BYTES + 1 + Addresses.LENGTH + Character.BYTES;

  static Session readFrom(ByteBuffer input) {
    long number = input.getLong();
    long nonce = input.getLong();
    if (input.get() == 0) {
      return new Session(number, nonce, null);
    }
    byte[] host = new byte[Addresses.LENGTH];
    input.get(host);
    return new Session(number, nonce, Addresses.decode(new Buffer(host), 0, input.getChar()));
  }

  public boolean isOpen() {
    return address != null;
  }

  void writeTo(ByteBuffer output) {
    output.putLong(number).putLong(nonce).put(Flags.encode(isOpen()));
    if (address != null) {
      output.put(Addresses.encode(address)).putChar((char) address.getPort());
    }
  }
}
