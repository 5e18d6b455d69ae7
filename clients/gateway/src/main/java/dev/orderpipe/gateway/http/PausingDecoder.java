package dev.orderpipe.gateway.http;

import dev.orderpipe.gateway.net.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Netty's decoder, which can be paused between requests. Pipelined requests then remain bytes, and
 * at most one further read's worth, whereas a queue of decoded ones would have no useful bound.
 */
final class PausingDecoder extends HttpRequestDecoder {
  private final Runnable inputListener;
  private boolean isPaused;
  private boolean isDecoding;
  private boolean isDiscarding;

  /** {@code inputListener} is called before any bytes are decoded. */
  PausingDecoder(Runnable inputListener) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(Endpoint.MAX_MESSAGE_BYTES)
            .setMaxHeaderSize(Endpoint.MAX_MESSAGE_BYTES));
    this.inputListener = inputListener;
  }

  void pause() {
    isPaused = true;
  }

  void resume(Channel channel) {
    isPaused = false;
    if (!isDecoding && actualReadableBytes() > 0) {
      // Only a read makes the decoder continue.
      channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
    if (!isPaused || actualReadableBytes() == 0) {
      channel.config().setAutoRead(true);
    }
  }

  void discardInput(Channel channel) {
    isDiscarding = true;
    resume(channel);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    isDecoding = true;
    try {
      super.channelRead(context, message);
    } finally {
      isDecoding = false;
    }
  }

  /** Netty's version reads on until it has produced a message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!isPaused) {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (isDiscarding) {
      input.skipBytes(input.readableBytes());
    } else if (isPaused) {
      context.channel().config().setAutoRead(false);
    } else {
      inputListener.run();
      super.decode(context, input, messages);
    }
  }
}
