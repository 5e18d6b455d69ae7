package dev.orderpipe.io.system.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class SegmentBufferTest {
  private static final int SOCK_DGRAM = 2;
  private static final int SOL_SOCKET = 1;

  /** Disables checksums, without which the kernel refuses segmentation offload. */
  private static final int SO_NO_CHECK = 11;

  private static final int SEGMENT_BYTES = 100;

  @Test
  void deliversAFailedBurstAndSuspendsOffloadToItsHost() throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    int descriptor = Libc.SOCKET.callChecked(SocketAddressCodec.AF_INET, SOCK_DGRAM, 0);
    try (DatagramSocket receiver = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
      receiver.setSoTimeout(10_000);
      NativeStruct enabled = new NativeStruct(Integer.BYTES);
      enabled.bytes.putInt(0, 1);
      Libc.SETSOCKOPT.callChecked(
          descriptor, SOL_SOCKET, SO_NO_CHECK, enabled.address, Integer.BYTES);
      AtomicLong nowNs = new AtomicLong();
      OffloadRoutes routes = new OffloadRoutes(/* isSupported= */ true, nowNs::get);
      SegmentBuffer buffer =
          new SegmentBuffer(
              descriptor,
              () -> -1,
              new SocketAddressCodec(SocketAddressCodec.AF_INET),
              routes,
              new AtomicLong());
      InetSocketAddress target = (InetSocketAddress) receiver.getLocalSocketAddress();

      buffer.append(target, new byte[SEGMENT_BYTES], 0, SEGMENT_BYTES);
      buffer.append(target, new byte[SEGMENT_BYTES], 0, SEGMENT_BYTES);
      buffer.flush();

      for (int i = 0; i < 2; i++) {
        DatagramPacket packet = new DatagramPacket(new byte[2 * SEGMENT_BYTES], 2 * SEGMENT_BYTES);
        receiver.receive(packet);
        assertThat(packet.getLength()).isEqualTo(SEGMENT_BYTES);
      }
      assertThat(routes.allowsOffload(target)).isFalse();
      assertThat(routes.allowsOffload(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 1)))
          .isTrue();
      nowNs.addAndGet(OffloadRoutes.RETRY_INTERVAL_NS);
      assertThat(routes.allowsOffload(target)).isTrue();
    } finally {
      Libc.closeDescriptor(descriptor);
    }
  }
}
