package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The latest session of one session ID.
 *
 * @param number the sequence number of the record that opened or closed it
 * @param gatewayEpoch ranks the process that holds it; 0 once the session is closed
 * @param nonce identifies the client that opened it
 * @param address the client's address, or null once the session is closed
 * @param openMicros the log's timestamp of the opening, or {@link #UNKNOWN_TIME}
 */
public record Session(
    long number,
    long gatewayEpoch,
    long nonce,
    @Nullable InetSocketAddress address,
    long openMicros) {
  /** The {@code openMicros} of a closed session, or of one whose opening has no known time. */
  public static final long UNKNOWN_TIME = 0;

  static final Session UNUSED = new Session(0, 0, 0, null, UNKNOWN_TIME);
  static final int MAX_ENCODED_BYTES = 4 * Long.BYTES + 1 + Addresses.LENGTH + Character.BYTES;

  private static final byte CLOSED_TAG = 0;

  private static final byte OPEN_TAG = 2;

  static Session readFrom(ByteBuffer input) {
    long number = input.getLong();
    long nonce = input.getLong();
    byte tag = input.get();
    if (tag == CLOSED_TAG) {
      return new Session(number, /* gatewayEpoch= */ 0, nonce, null, UNKNOWN_TIME);
    }
    byte[] host = new byte[Addresses.LENGTH];
    input.get(host);
    InetSocketAddress address = Addresses.decode(new Buffer(host), 0, input.getChar());
    long openMicros = input.getLong();
    return new Session(number, input.getLong(), nonce, address, openMicros);
  }

  public boolean isOpen() {
    return address != null;
  }

  void writeTo(ByteBuffer output) {
    output.putLong(number).putLong(nonce).put(isOpen() ? OPEN_TAG : CLOSED_TAG);
    if (address != null) {
      output.put(Addresses.encode(address)).putChar((char) address.getPort()).putLong(openMicros);
      output.putLong(gatewayEpoch);
    }
  }
}
