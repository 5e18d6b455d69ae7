package dev.orderpipe.audit;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Temporary disks that start as symbolic links to a node's files. The state machines add and delete
 * files but never modify one, so an audit leaves the data directories unchanged and unlocked.
 */
public final class WorkDirectory implements Closeable {
  private final Path root = Files.createTempDirectory("orderpipe-audit-");
  private final List<FileDisk> disks = new ArrayList<>();

  public WorkDirectory() throws IOException {}

  List<Disk> createDisks(List<List<Path>> fileGroups) throws IOException {
    List<Disk> created = new ArrayList<>();
    for (List<Path> files : fileGroups) {
      created.add(createDisk(files));
    }
    return created;
  }

  /** Of several files with one name, the disk shows the first. */
  public Disk createDisk(List<Path> files) throws IOException {
    Path directory = Files.createDirectory(root.resolve("disk-" + disks.size()));
    for (Path file : files) {
      Path link = directory.resolve(file.getFileName());
      if (!Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(link, file.toAbsolutePath());
      }
    }
    disks.add(new FileDisk(directory));
    return disks.getLast();
  }

  @Override
  public void close() throws IOException {
    for (FileDisk disk : disks) {
      disk.close();
    }
    FileTrees.deleteTree(root);
  }
}
