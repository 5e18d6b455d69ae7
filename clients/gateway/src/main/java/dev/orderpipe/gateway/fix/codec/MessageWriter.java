package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXVersion;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.OutputBuffer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.GatheringByteChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one message at a time with Philadelphia. The sessions of one thread share an instance.
 */
public final class MessageWriter {
  private static final int MAX_FIELD_COUNT = 64;

  /** An error text can quote a received value. */
  private static final int MAX_VALUE_BYTES = 2 * Endpoint.MAX_MESSAGE_BYTES;

  private final FIXMessage message = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_BYTES);
  private final FIXConnection encoder;
  private @Nullable OutputBuffer target;

  public MessageWriter(String senderCompId) {
    FIXConfig config =
        FIXConfig.newBuilder()
            .setVersion(FIXVersion.FIX_4_4)
            .setSenderCompID(senderCompId)
            .setTxBufferCapacity(3 * MAX_VALUE_BYTES)
            .build();
    encoder =
        new FIXConnection(
            Channels.newChannel(InputStream.nullInputStream()),
            new TargetChannel(),
            config,
            _ -> {},
            0);
  }

  public void setSendingTime(long epochMillis) {
    if (epochMillis != encoder.getCurrentTimeMillis()) {
      encoder.setCurrentTimeMillis(epochMillis);
    }
  }

  public CharSequence getSendingTime() {
    return encoder.getCurrentTimestamp();
  }

  /** Returns a message with a standard header, to which the caller adds fields. */
  public FIXMessage beginMessage(char type, String targetCompId, long sequenceNumber) {
    encoder.setTargetCompID(targetCompId);
    encoder.setOutMsgSeqNum(sequenceNumber);
    encoder.prepare(message, type);
    return message;
  }

  public void finishMessage(OutputBuffer output) {
    target = output;
    try {
      encoder.send(message);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append a message to its buffer", e);
    }
  }

  /** Takes every byte at once, because Philadelphia spins until its channel has done so. */
  private final class TargetChannel implements GatheringByteChannel {
    @Override
    public int write(ByteBuffer source) {
      int byteCount = source.remaining();
      Objects.requireNonNull(target).appendBytes(source);
      return byteCount;
    }

    @Override
    public long write(ByteBuffer[] sources) {
      return write(sources, 0, sources.length);
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      long byteCount = 0;
      for (int index = offset; index < offset + length; index++) {
        byteCount += write(sources[index]);
      }
      return byteCount;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
