package dev.orderpipe.io.system.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.MessageSource;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.system.SystemEnvironment;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InterimMessageTest {
  private final CompletableFuture<Integer> sentCount = new CompletableFuture<>();

  @Test
  void aFullConnectionNeitherBlocksTheSenderNorLosesBytes() throws IOException {
    InetSocketAddress address;
    try (var placeholder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) placeholder.getLocalSocketAddress();
    }
    try (var environment = new SystemEnvironment();
        Closeable _ =
            environment.getNetwork().listen(address, (_, response) -> fillConnection(response));
        MessageSource messages =
            environment.getNetwork().startExchange(address, new byte[1], Network.BULK_TIMEOUT_MS)) {
      BulkMessage message = new BulkMessage();
      int index = 0;
      while (messages.readMessage(message)) {
        assertThat(message.toByteArray()).isEqualTo(createContent(index++));
        assertThat(index).isLessThanOrEqualTo(sentCount.join());
      }

      assertThat(index).isEqualTo(sentCount.join());
      assertThat(message.toByteArray()).containsExactly(7);
      assertThat(messages.isReadable()).isFalse();
    }
  }

  private void fillConnection(BulkMessage response) throws IOException {
    BulkMessage message = new BulkMessage();
    int count = 0;
    do {
      message.clear();
      message.append(createContent(count++));
    } while (response.getInterimSink().sendMessage(message));
    sentCount.complete(count);
    response.append((byte) 7);
  }

  private static byte[] createContent(int index) {
    byte[] bytes = new byte[index * 30_011 % 200_000];
    new SplittableRandom(index).nextBytes(bytes);
    return bytes;
  }
}
