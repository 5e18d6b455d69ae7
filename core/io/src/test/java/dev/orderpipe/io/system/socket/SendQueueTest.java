package dev.orderpipe.io.system.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private static final int SOCK_DGRAM = 2;
  private static final int LARGE_DATAGRAM_BYTES = 64_000;

  /** Runs its jobs only in {@link #runJobs}. */
  private static final class ManualWorker implements Worker {
    final ArrayDeque<Job> jobs = new ArrayDeque<>();

    @Override
    public void submit(Job job) {
      jobs.add(job);
    }

    @Override
    public void close() {}

    void runJobs() throws IOException {
      for (Job job = jobs.poll(); job != null; job = jobs.poll()) {
        job.run();
        job.complete(null);
      }
    }
  }

  private final ManualWorker worker = new ManualWorker();
  private final AtomicLong nowNs = new AtomicLong(TimeUnit.SECONDS.toNanos(1));
  private final AtomicLong failedSends = new AtomicLong();
  private final int descriptor;
  private final DatagramSocket receiver;
  private final InetSocketAddress target;
  private final SendQueue queue;
  private SegmentBuffer buffer;

  SendQueueTest() throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    descriptor = Libc.SOCKET.callChecked(SocketAddressCodec.AF_INET, SOCK_DGRAM, 0);
    receiver = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
    receiver.setSoTimeout(10_000);
    target = (InetSocketAddress) receiver.getLocalSocketAddress();
    queue = new SendQueue(this::createBuffer, worker, nowNs::get);
    buffer = createBuffer();
  }

  @AfterEach
  void closeSockets() {
    receiver.close();
    Libc.closeDescriptor(descriptor);
  }

  @Test
  void callerSendsBelowTheRate() throws IOException {
    sendAtRate(SendQueue.MIN_WORKER_BYTES_PER_SECOND * 9 / 10);

    sendDatagram(1);

    assertThat(worker.jobs).isEmpty();
    assertThat(receiveLength()).isEqualTo(1);
  }

  @Test
  void workerSendsInOrderUntilTheRateIsLowAndTheQueueIsEmpty() throws IOException {
    sendAtRate(SendQueue.MIN_WORKER_BYTES_PER_SECOND);
    sendDatagram(1);
    nowNs.addAndGet(TimeUnit.SECONDS.toNanos(3));
    sendDatagram(2);
    assertThat(worker.jobs).hasSize(2);

    worker.runJobs();
    sendDatagram(3);

    assertThat(worker.jobs).isEmpty();
    assertThat(new int[] {receiveLength(), receiveLength(), receiveLength()})
        .containsExactly(1, 2, 3);
  }

  @Test
  void callerSendsWhileTheQueueIsFull() throws IOException {
    sendAtRate(SendQueue.MIN_WORKER_BYTES_PER_SECOND);
    for (int i = 0; i < SendQueue.MAX_QUEUED_BUFFERS; i++) {
      sendDatagram(1);
    }

    sendDatagram(2);

    assertThat(receiveLength()).isEqualTo(2);
  }

  @Test
  void countsAFailedSendOfTheWorker() throws IOException {
    sendAtRate(SendQueue.MIN_WORKER_BYTES_PER_SECOND);

    sendDatagram(Poller.MAX_DATAGRAM_BYTES);
    assertThat(failedSends).hasValue(0);
    worker.runJobs();

    assertThat(failedSends).hasValue(1);
  }

  @Test
  void workerDoesNotUseTheDescriptorAfterTheClose() throws IOException {
    sendAtRate(SendQueue.MIN_WORKER_BYTES_PER_SECOND);
    sendDatagram(1);

    queue.close();
    worker.runJobs();
    sendDatagram(2);

    assertThat(receiveLength()).isEqualTo(2);
  }

  /** Sends for 0.25 s, and leaves the queue and the receiver empty. */
  private void sendAtRate(long bytesPerSecond) throws IOException {
    for (long bytes = 0; bytes < bytesPerSecond / 4; bytes += LARGE_DATAGRAM_BYTES) {
      sendDatagram(LARGE_DATAGRAM_BYTES);
      worker.runJobs();
      assertThat(receiveLength()).isEqualTo(LARGE_DATAGRAM_BYTES);
      nowNs.addAndGet(TimeUnit.SECONDS.toNanos(LARGE_DATAGRAM_BYTES) / bytesPerSecond - 1);
    }
  }

  private void sendDatagram(int length) {
    buffer.append(target, new byte[length], 0, length);
    buffer = queue.sendBuffer(buffer);
  }

  private int receiveLength() throws IOException {
    DatagramPacket packet =
        new DatagramPacket(new byte[LARGE_DATAGRAM_BYTES], LARGE_DATAGRAM_BYTES);
    receiver.receive(packet);
    return packet.getLength();
  }

  private SegmentBuffer createBuffer() {
    return new SegmentBuffer(
        descriptor,
        () -> -1,
        new SocketAddressCodec(SocketAddressCodec.AF_INET),
        new OffloadRoutes(/* isSupported= */ true, nowNs::get),
        failedSends);
  }
}
