package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.Worker;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/** Waits in {@code ppoll}, whose timeout is in nanoseconds, and is woken through an eventfd. */
public final class LinuxPoller implements Poller {
  private static final long NS_PER_SECOND = 1_000_000_000;
  private static final int POLLFD_BYTES = 8;
  private static final int POLLFD_EVENTS = 4;
  private static final int POLLFD_REVENTS = 6;
  private static final short POLLIN = 1;

  private final List<LinuxSocket> sockets = new ArrayList<>();
  private final NativeStruct timeout = new NativeStruct(2 * Long.BYTES);
  private final NativeStruct eventCount = new NativeStruct(Long.BYTES);
  private final int eventDescriptor;
  private final AtomicLong failedSends;
  private final @Nullable Worker sendWorker;

  /** Held for writing from {@link #close} on, so no wake-up writes to a reused descriptor. */
  private final StampedLock closeLock = new StampedLock();

  /** One entry per descriptor of a socket, then the eventfd's. */
  private NativeStruct pollEntries = new NativeStruct(POLLFD_BYTES);

  /** {@code sendWorker}, if any, makes the system calls of sockets that send at a high rate. */
  public LinuxPoller(AtomicLong failedSends, @Nullable Worker sendWorker) throws IOException {
    this.sendWorker = sendWorker;
    this.failedSends = failedSends;
    eventDescriptor = Libc.EVENTFD.callChecked(0, Libc.O_NONBLOCK | Libc.O_CLOEXEC);
  }

  /** Returns the eventfd whose signal ends a {@link #poll}. */
  public int getEventDescriptor() {
    return eventDescriptor;
  }

  @Override
  public Socket openSocket(InetSocketAddress address) throws IOException {
    LinuxSocket socket = new LinuxSocket(address, failedSends, sendWorker);
    sockets.add(socket);
    pollEntries =
        new NativeStruct((sockets.size() * LinuxSocket.MAX_DESCRIPTORS + 1) * POLLFD_BYTES);
    return socket;
  }

  @Override
  public boolean poll(long timeoutNs) {
    sockets.removeIf(LinuxSocket::isClosed);
    int entryCount = 0;
    for (int i = 0; i < sockets.size(); i++) {
      List<LinuxSocket.Descriptor> descriptors = sockets.get(i).getPolledDescriptors();
      sockets.get(i).markUnpolledReadable();
      for (int j = 0; j < descriptors.size(); j++) {
        setEntry(entryCount++, descriptors.get(j).number());
      }
    }
    setEntry(entryCount, eventDescriptor);
    timeout
        .bytes
        .putLong(0, timeoutNs / NS_PER_SECOND)
        .putLong(Long.BYTES, timeoutNs % NS_PER_SECOND);
    if (Libc.PPOLL.call(pollEntries.address, entryCount + 1L, timeout.address) <= 0) {
      return false;
    }
    for (int i = 0, entryIndex = 0; i < sockets.size(); i++) {
      List<LinuxSocket.Descriptor> descriptors = sockets.get(i).getPolledDescriptors();
      for (int j = 0; j < descriptors.size(); j++) {
        if (isReady(entryIndex++)) {
          sockets.get(i).markReadable(descriptors.get(j));
        }
      }
    }
    if (isReady(entryCount)) {
      Libc.EVENTFD_READ.call(eventDescriptor, eventCount.address);
    }
    return true;
  }

  @Override
  public void wakeUp() {
    long stamp = closeLock.tryReadLock();
    if (stamp != 0) {
      Libc.EVENTFD_WRITE.call(eventDescriptor, 1);
      closeLock.unlockRead(stamp);
    }
  }

  @Override
  public void close() {
    if (!closeLock.isWriteLocked()) {
      closeLock.writeLock();
      sockets.forEach(LinuxSocket::close);
      Libc.closeDescriptor(eventDescriptor);
    }
  }

  private void setEntry(int index, int descriptor) {
    int offset = index * POLLFD_BYTES;
    pollEntries.bytes.putInt(offset, descriptor).putShort(offset + POLLFD_EVENTS, POLLIN);
  }

  private boolean isReady(int index) {
    return pollEntries.bytes.getShort(index * POLLFD_BYTES + POLLFD_REVENTS) != 0;
  }
}
