package dev.orderpipe.io;

import java.io.IOException;
import java.util.List;

/** Passes each call that an implementation does not override to another disk. */
public interface ForwardingDisk extends Disk {
  Disk getDelegate();

  @Override
  default DiskFile open(String name, Mode mode) throws IOException {
    return getDelegate().open(name, mode);
  }

  @Override
  default List<String> listFiles() throws IOException {
    return getDelegate().listFiles();
  }

  @Override
  default void rename(String sourceName, String targetName) throws IOException {
    getDelegate().rename(sourceName, targetName);
  }

  @Override
  default void delete(String name) throws IOException {
    getDelegate().delete(name);
  }

  @Override
  default void syncDirectory() throws IOException {
    getDelegate().syncDirectory();
  }

  @Override
  default long getFreeBytes() throws IOException {
    return getDelegate().getFreeBytes();
  }

  @Override
  default long getTotalBytes() throws IOException {
    return getDelegate().getTotalBytes();
  }

  @Override
  default long getMaxOpenFiles() {
    return getDelegate().getMaxOpenFiles();
  }

  @Override
  default void pause(long durationNs) {
    getDelegate().pause(durationNs);
  }
}
