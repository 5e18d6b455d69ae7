package dev.orderpipe.io.system.socket;

import static dev.orderpipe.io.system.socket.SocketAddressCodec.AF_INET;
import static dev.orderpipe.io.system.socket.SocketAddressCodec.AF_INET6;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket that uses segmentation and receive offload, and allocates nothing per datagram. */
final class LinuxSocket implements Poller.Socket {
  /** Not a record, whose {@code equals} is slow without the optimizing compiler. */
  static final class Descriptor implements Closeable {
    private final int number;

    Descriptor(int number) {
      this.number = number;
    }

    int number() {
      return number;
    }

    @Override
    public void close() {
      Libc.closeDescriptor(number);
    }
  }

  private static final int MAX_WAKE_UP_SOURCES = 2;
  static final int MAX_DESCRIPTORS = 1 + MAX_WAKE_UP_SOURCES + SpareSockets.MAX_SOCKETS;

  private static final Logger LOG = LoggerFactory.getLogger(LinuxSocket.class);

  private static final int SOCK_DGRAM = 2;
  private static final int SOCKET_TYPE = SOCK_DGRAM | Libc.O_NONBLOCK | Libc.O_CLOEXEC;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SO_RCVBUF = 8;
  private static final int SO_REUSEPORT = 15;
  private static final int SO_MEMINFO = 55;
  private static final int MEMINFO_SEND_USED_OFFSET = 8;
  private static final int MEMINFO_SEND_LIMIT_OFFSET = 12;
  private static final int MEMINFO_DROPS_OFFSET = 32;
  private static final int MEMINFO_LENGTH = 36;
  private static final int IPPROTO_IPV6 = 41;
  private static final int IPV6_V6ONLY = 26;
  private static final int UDP_GRO = 104;

  /** A fan-out interleaves the datagrams to this many targets. */
  private static final int SEND_BUFFER_COUNT = 3;

  private final SegmentBuffer[] sendBuffers = new SegmentBuffer[SEND_BUFFER_COUNT];
  private final SocketMessage received = new SocketMessage();
  private final byte[] receivedBytes = new byte[Poller.MAX_DATAGRAM_BYTES];
  private final NativeStruct argument =
      new NativeStruct(Math.max(SocketAddressCodec.LENGTH, MEMINFO_LENGTH));
  private final NativeStruct argumentLength = new NativeStruct(Integer.BYTES);
  private final SpareSockets<Descriptor> spares = new SpareSockets<>(this::openSpare);
  private final List<Descriptor> allDescriptors = new ArrayList<>();

  /** One per wake-up source. The kernel queues that source's datagrams there. */
  private final List<Descriptor> connectedDescriptors = new ArrayList<>();

  private final ArrayDeque<Descriptor> readableDescriptors = new ArrayDeque<>();
  private final SendQueue sendQueue;
  private final int descriptor;
  private final int family;
  private final SocketAddressCodec addressCodec;
  private final InetSocketAddress localAddress;
  private List<InetSocketAddress> connectedSources = List.of();
  private boolean isConnected;
  private boolean filtersWakeUps;
  private int oldestSendBuffer;
  private boolean isClosed;

  LinuxSocket(InetSocketAddress address, AtomicLong failedSends, @Nullable Worker sendWorker)
      throws IOException {
    // A wildcard socket reaches both families, unless the kernel lacks IPv6.
    boolean prefersIpv6 =
        address.getAddress() instanceof Inet6Address || address.getAddress().isAnyLocalAddress();
    int ipv6Descriptor = prefersIpv6 ? Libc.SOCKET.call(AF_INET6, SOCKET_TYPE, 0) : -1;
    descriptor =
        ipv6Descriptor >= 0 ? ipv6Descriptor : Libc.SOCKET.callChecked(AF_INET, SOCKET_TYPE, 0);
    family = ipv6Descriptor >= 0 ? AF_INET6 : AF_INET;
    addressCodec = new SocketAddressCodec(family);
    setCommonOptions(descriptor);
    allDescriptors.add(new Descriptor(descriptor));
    OffloadRoutes offloadRoutes =
        new OffloadRoutes(
            trySetOption(SocketMessage.SOL_UDP, SocketMessage.UDP_SEGMENT, 0), System::nanoTime);
    Supplier<SegmentBuffer> bufferFactory =
        () ->
            new SegmentBuffer(
                descriptor, this::selectSpareDescriptor, addressCodec, offloadRoutes, failedSends);
    Arrays.setAll(sendBuffers, _ -> bufferFactory.get());
    sendQueue = new SendQueue(bufferFactory, sendWorker, System::nanoTime);
    localAddress = bind(address);
  }

  /** Returns the descriptors whose datagrams end a wait. */
  List<Descriptor> getPolledDescriptors() {
    return filtersWakeUps ? connectedDescriptors : allDescriptors;
  }

  /** Makes {@link #receive} also try the descriptors that the poll has omitted. */
  void markUnpolledReadable() {
    for (int i = 0; filtersWakeUps && i < allDescriptors.size(); i++) {
      if (!connectedDescriptors.contains(allDescriptors.get(i))) {
        markReadable(allDescriptors.get(i));
      }
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing the addresses would slow every cycle.
  public void setWakeUpSources(List<InetSocketAddress> sources) {
    if (!sources.isEmpty() && sources != connectedSources && !isClosed) {
      connectedSources = sources;
      connectDescriptors();
    }
    filtersWakeUps = !sources.isEmpty() && isConnected;
  }

  /** No descriptor is closed, because that would lose its queued datagrams. */
  private void connectDescriptors() {
    Invariants.check(
        connectedSources.size() <= MAX_WAKE_UP_SOURCES,
        "the wake-up sources fit the poller",
        connectedSources.size(),
        MAX_WAKE_UP_SOURCES);
    try {
      for (int i = 0; i < connectedSources.size(); i++) {
        if (i == connectedDescriptors.size()) {
          connectedDescriptors.add(openSpare());
        }
        addressCodec.writeAddress(connectedSources.get(i), argument.bytes);
        Libc.CONNECT.callChecked(
            connectedDescriptors.get(i).number(), argument.address, SocketAddressCodec.LENGTH);
      }
      isConnected = true;
    } catch (IOException e) {
      LOG.warn("Every datagram will wake up this node: cannot connect to {}", connectedSources, e);
      isConnected = false;
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  void markReadable(Descriptor socketDescriptor) {
    if (!readableDescriptors.contains(socketDescriptor)) {
      readableDescriptors.addLast(socketDescriptor);
    }
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public int getReceiveBufferBytes() throws IOException {
    return getBufferBytes(SO_RCVBUF);
  }

  @Override
  public int getOverflowCount() {
    int count = 0;
    for (int i = 0; i < allDescriptors.size(); i++) {
      count += readMemoryInfo(allDescriptors.get(i).number()).getInt(MEMINFO_DROPS_OFFSET);
    }
    return count;
  }

  private ByteBuffer readMemoryInfo(int socketDescriptor) {
    argument.bytes.putInt(MEMINFO_DROPS_OFFSET, 0);
    argumentLength.bytes.putInt(0, MEMINFO_LENGTH);
    Libc.GETSOCKOPT.call(
        socketDescriptor, SOL_SOCKET, SO_MEMINFO, argument.address, argumentLength.address);
    return argument.bytes;
  }

  /** Returns -1 unless a full send buffer explains the failure of a send. */
  private int selectSpareDescriptor() {
    if (readSendBufferUsage(descriptor) < 0.5) {
      return -1;
    }
    Descriptor spare =
        spares.selectSocket(candidate -> readSendBufferUsage(candidate.number()) < 1);
    return spare == null ? -1 : spare.number();
  }

  /** Returns the used fraction of the send buffer. From 1 on, sends fail. */
  private double readSendBufferUsage(int socketDescriptor) {
    argument.bytes.putInt(MEMINFO_SEND_USED_OFFSET, 0);
    ByteBuffer memory = readMemoryInfo(socketDescriptor);
    return (double) memory.getInt(MEMINFO_SEND_USED_OFFSET)
        / Math.max(1, memory.getInt(MEMINFO_SEND_LIMIT_OFFSET));
  }

  private void setCommonOptions(int socketDescriptor) {
    trySetOption(socketDescriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    trySetOption(socketDescriptor, SOL_SOCKET, SO_RCVBUF, Poller.SOCKET_BUFFER_BYTES);
    trySetOption(socketDescriptor, SOL_SOCKET, SO_SNDBUF, Poller.SOCKET_BUFFER_BYTES);
    trySetOption(socketDescriptor, SocketMessage.SOL_UDP, UDP_GRO, 1);
  }

  private Descriptor openSpare() throws IOException {
    Descriptor spare = new Descriptor(Libc.SOCKET.callChecked(family, SOCKET_TYPE, 0));
    setCommonOptions(spare.number());
    trySetOption(spare.number(), SOL_SOCKET, SO_REUSEPORT, 1);
    trySetOption(SOL_SOCKET, SO_REUSEPORT, 1);
    try {
      addressCodec.writeAddress(localAddress, argument.bytes);
      Libc.BIND.callChecked(spare.number(), argument.address, SocketAddressCodec.LENGTH);
      allDescriptors.add(spare);
      return spare;
    } catch (IOException e) {
      spare.close();
      throw e;
    } finally {
      trySetOption(SOL_SOCKET, SO_REUSEPORT, 0);
    }
  }

  private int getBufferBytes(int option) throws IOException {
    argumentLength.bytes.putInt(0, Integer.BYTES);
    Libc.GETSOCKOPT.callChecked(
        descriptor, SOL_SOCKET, option, argument.address, argumentLength.address);
    // The kernel doubles the size for its own bookkeeping.
    return argument.bytes.getInt(0) / 2;
  }

  @Override
  public int receive(Receiver receiver, int limit) {
    int count = 0;
    while (!readableDescriptors.isEmpty() && count < limit) {
      Descriptor readable = readableDescriptors.removeFirst();
      int length = received.receive(readable.number());
      if (length >= 0) {
        readableDescriptors.addLast(readable);
        count += deliverSegments(receiver, length);
      }
    }
    return count;
  }

  @Override
  public void send(InetSocketAddress target, byte[] data, int offset, int length) {
    if (!isClosed) {
      int index = selectSendBuffer(target);
      if (!sendBuffers[index].canAppend(target, length)) {
        flushSendBuffer(index);
      }
      sendBuffers[index].append(target, data, offset, length);
    }
  }

  @Override
  public void flush() {
    for (int i = 0; i < SEND_BUFFER_COUNT; i++) {
      flushSendBuffer((oldestSendBuffer + i) % SEND_BUFFER_COUNT);
    }
  }

  private void flushSendBuffer(int index) {
    sendBuffers[index] = sendQueue.sendBuffer(sendBuffers[index]);
  }

  @Override
  public void close() {
    if (!isClosed) {
      sendQueue.close();
      flush();
      isClosed = true;
      readableDescriptors.clear();
      spares.closeSockets();
      connectedDescriptors.forEach(Descriptor::close);
      Libc.closeDescriptor(descriptor);
    }
  }

  private int deliverSegments(Receiver receiver, int length) {
    InetSocketAddress source = addressCodec.readAddress(received.getAddress());
    received.getData().get(0, receivedBytes, 0, length);
    int segmentLength = received.getSegmentLength();
    int count = Math.max(1, Math.ceilDiv(length, segmentLength));
    for (int i = 0; i < count; i++) {
      int offset = i * segmentLength;
      receiver.onDatagram(source, receivedBytes, offset, Math.min(segmentLength, length - offset));
    }
    return count;
  }

  /** Returns an index into {@code sendBuffers}. */
  private int selectSendBuffer(InetSocketAddress target) {
    for (int i = 0; i < SEND_BUFFER_COUNT; i++) {
      if (sendBuffers[i].hasTarget(target)) {
        return i;
      }
    }
    int oldest = oldestSendBuffer;
    oldestSendBuffer = (oldestSendBuffer + 1) % SEND_BUFFER_COUNT;
    return oldest;
  }

  private InetSocketAddress bind(InetSocketAddress address) throws BindException {
    addressCodec.writeAddress(address, argument.bytes);
    argumentLength.bytes.putInt(0, SocketAddressCodec.LENGTH);
    try {
      Libc.BIND.callChecked(descriptor, argument.address, SocketAddressCodec.LENGTH);
      Libc.GETSOCKNAME.callChecked(descriptor, argument.address, argumentLength.address);
    } catch (IOException e) {
      close();
      throw new BindException(e.getMessage());
    }
    return addressCodec.readAddress(argument.bytes);
  }

  private boolean trySetOption(int level, int name, int value) {
    return trySetOption(descriptor, level, name, value);
  }

  private boolean trySetOption(int socketDescriptor, int level, int name, int value) {
    argument.bytes.putInt(0, value);
    return Libc.SETSOCKOPT.call(socketDescriptor, level, name, argument.address, Integer.BYTES)
        == 0;
  }
}
