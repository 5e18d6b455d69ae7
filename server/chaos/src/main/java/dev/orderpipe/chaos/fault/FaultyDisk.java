package dev.orderpipe.chaos.fault;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Disk.Mode;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.ForwardingDisk;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;

/** A disk that stalls, or is slow or full, for as long as {@link FaultSwitches} directs. */
public final class FaultyDisk implements ForwardingDisk {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final Disk delegate;
  private final FaultSwitches switches;

  public FaultyDisk(Disk delegate, FaultSwitches switches) {
    this.delegate = delegate;
    this.switches = switches;
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    return new FaultyFile(delegate.open(name, mode));
  }

  @Override
  public Disk getDelegate() {
    return delegate;
  }

  @Override
  public void syncDirectory() throws IOException {
    waitWhileStalled();
    delegate.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return switches.isDiskFull() ? 0 : delegate.getFreeBytes();
  }

  private void waitWhileStalled() throws IOException {
    while (switches.isDiskStalled()) {
      Polling.sleep(POLL_INTERVAL);
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;

    FaultyFile(DiskFile file) {
      this.file = file;
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      waitWhileStalled();
      file.read(position, target, offset, length);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      switches.sleepFor(FaultSwitches.Timing.DISK_DELAY);
      waitWhileStalled();
      if (switches.isDiskFull() && position + length > file.getLength()) {
        throw new IOException("No space left on device (injected)");
      }
      file.write(position, source, offset, length);
    }

    @Override
    public void sync() throws IOException {
      waitWhileStalled();
      switches.sleepFor(FaultSwitches.Timing.DISK_DELAY);
      file.sync();
    }

    @Override
    public boolean readIfCached(long position, byte[] target, int offset, int length) {
      return file.readIfCached(position, target, offset, length);
    }

    /** Without a descriptor, an asynchronous write blocks in {@link #write}. */
    @Override
    public int getSynchronousDescriptor() {
      return switches.isDiskStalled() || switches.getTimingNs(FaultSwitches.Timing.DISK_DELAY) > 0
          ? NO_DESCRIPTOR
          : file.getSynchronousDescriptor();
    }

    @Override
    public long getLength() throws IOException {
      return file.getLength();
    }

    @Override
    public void writeBack(long position, int length) {
      file.writeBack(position, length);
    }

    @Override
    public void startWriteBack(long position, int length) {
      file.startWriteBack(position, length);
    }

    @Override
    public void truncate(long length) throws IOException {
      file.truncate(length);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
