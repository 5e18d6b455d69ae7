package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.Manifest;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Gives the stopped order replicas of an unused test cluster a large table for one date. Its keys
 * are random, so no request names them. The files are generated once, and then hard-linked.
 */
@Command(name = "LateDayIndex", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LateDayIndex implements Callable<Integer> {
  private static final long MERGE_WAIT_NS = TimeUnit.SECONDS.toNanos(10);

  @Parameters(index = "0", description = "The directory of the generated index.")
  private Path templateDirectory = Path.of("");

  @Parameters(index = "1..*", description = "Data directories of order replicas.")
  private List<Path> replicaDirectories = new ArrayList<>();

  @Option(names = "--ids", description = "The number of IDs to generate.")
  private long idCount = 200_000_000;

  @Option(names = "--epoch-day", required = true, description = "The date of a new index.")
  private int epochDay;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LateDayIndex()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    List<StoredFile> indexFiles = readOrGenerateTemplate();
    for (Path directory : replicaDirectories) {
      linkFiles(directory);
      replaceIndex(directory, indexFiles);
    }
    return 0;
  }

  private List<StoredFile> readOrGenerateTemplate() throws IOException {
    try (FileDisk disk = new FileDisk(templateDirectory);
        SystemEnvironment environment = new SystemEnvironment()) {
      SnapshotStore store = new SnapshotStore(disk);
      if (store.listCheckpoints().isEmpty()) {
        StorageSettings settings = StorageSettings.createDefault(Long.MAX_VALUE);
        List<StoredFile> files =
            generateIndex(new IndexDriver(environment, store.getFileStore(), settings));
        store.writeManifest(new Manifest(StreamPosition.INITIAL, /* stateHash= */ 0, files));
      }
      return store.readManifest(CheckpointId.INITIAL).files();
    }
  }

  private List<StoredFile> generateIndex(IndexDriver driver) throws IOException {
    IndexTraffic traffic = new IndexTraffic(epochDay);
    while (traffic.getInsertedCount() < idCount) {
      driver.applyBatch(traffic, traffic.createBatch(IndexTraffic.BATCH_SIZE, 0, 0));
    }
    driver.waitUntil(driver.getNowNs() + MERGE_WAIT_NS);
    return driver.takeSnapshot().stream().filter(LateDayIndex::isIndexFile).toList();
  }

  private void linkFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(templateDirectory, "*.data")) {
      for (Path file : files) {
        Files.deleteIfExists(directory.resolve(file.getFileName()));
        Files.createLink(directory.resolve(file.getFileName()), file);
      }
    }
  }

  private static void replaceIndex(Path directory, List<StoredFile> indexFiles) throws IOException {
    try (FileDisk disk = new FileDisk(directory);
        SystemEnvironment environment = new SystemEnvironment()) {
      SnapshotStore store = new SnapshotStore(disk);
      for (CheckpointId checkpoint : store.listCheckpoints()) {
        Manifest manifest = store.readManifest(checkpoint);
        List<StoredFile> files = new ArrayList<>(manifest.files());
        files.removeIf(LateDayIndex::isIndexFile);
        files.addAll(indexFiles);
        try (OrderStateMachine machine =
            OrderStateMachine.load(
                environment, store.getFileStore(), StorageSettings.createDefault(0), files)) {
          store.writeManifest(new Manifest(manifest.position(), machine.getStateHash(), files));
        }
      }
    }
  }

  private static boolean isIndexFile(StoredFile file) {
    return file.name().startsWith("index/");
  }
}
