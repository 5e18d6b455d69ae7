package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Disk.Mode;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.ForwardingDisk;
import java.io.IOException;

/** A directory in shared memory, which may be deleted while it is in use. */
record ProofDisk(Disk disk, DirectoryRestorer restorer) implements ForwardingDisk {
  interface DirectoryRestorer {
    /** Runs before a file is opened for writing. */
    void restoreDirectory() throws IOException;
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    if (mode.isWritable()) {
      restorer.restoreDirectory();
    }
    return disk.open(name, mode);
  }

  @Override
  public Disk getDelegate() {
    return disk;
  }
}
