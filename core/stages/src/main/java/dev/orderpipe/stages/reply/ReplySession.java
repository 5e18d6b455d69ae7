package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetSocketAddress;

/** An open session: where its replies go, and those that its client may still need. */
record ReplySession(int id, long number, InetSocketAddress address, ReplyLog replies) {

  static ReplySession readFrom(DataInput input) throws IOException {
    int id = input.readInt();
    long number = input.readLong();
    Buffer host = new Buffer(Addresses.LENGTH);
    input.readFully(host.byteArray());
    InetSocketAddress address = Addresses.decode(host, 0, input.readUnsignedShort());
    return new ReplySession(id, number, address, ReplyLog.readFrom(input));
  }

  /** Thread-safe. {@code runs} is from {@link ReplyLog#copyRuns}. */
  void writeTo(DataOutput output, byte[] runs) throws IOException {
    output.writeInt(id);
    output.writeLong(number);
    output.write(Addresses.encode(address));
    output.writeShort(address.getPort());
    ReplyLog.writeRuns(output, runs);
  }

  long getContentHash() {
    return BatchDigest.HASHER.hashLongLongLongToLong(id, number, address.getPort())
        + replies.getContentHash();
  }
}
