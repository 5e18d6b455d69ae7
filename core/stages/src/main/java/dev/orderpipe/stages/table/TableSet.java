package dev.orderpipe.stages.table;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The tables of one state machine, with their common hash and their common snapshot. */
public final class TableSet implements Agent, AutoCloseable {
  private final FileStore store;
  private final Worker writer;
  private final Worker allocator;
  private final List<LongTable> tables = new ArrayList<>();
  private final List<Slabs> allSlabs = new ArrayList<>();
  private boolean isAllocating;
  private boolean isClosed;

  public TableSet(Environment environment, FileStore store) {
    this.store = store;
    writer = environment.createWorker("table-writer", Environment.Priority.BACKGROUND);
    allocator = environment.createWorker("table-allocator", Environment.Priority.BACKGROUND);
  }

  /** Returns whether {@code snapshot} has format version 2, and so the tables of that version. */
  public static boolean isFormat2(List<StoredFile> snapshot) {
    return !snapshot.isEmpty() && snapshot.getFirst().name().equals(Format2Reader.FILE_NAME);
  }

  /** Adds a table. The order of the calls is part of the snapshot format. */
  public LongTable createTable(int columnCount) {
    LongTable table = new LongTable(tables.size(), columnCount);
    tables.add(table);
    allSlabs.addAll(table.listSlabs());
    return table;
  }

  public long getContentHash() {
    long hash = 0;
    for (int i = 0; i < tables.size(); i++) {
      hash += tables.get(i).getContentHash();
    }
    return hash;
  }

  /** Replaces all rows by those of {@code snapshot}, unless that is empty. Blocking. */
  public void load(List<StoredFile> snapshot) throws IOException {
    for (StoredFile file : snapshot) {
      store.verify(file);
      if (isFormat2(snapshot)) {
        new Format2Reader(tables, store, file).loadTables();
      } else {
        readFile(file);
      }
    }
  }

  /**
   * Saves the current rows in the background. The reported files are durable and pinned once. No
   * other snapshot may start before one of the callbacks.
   */
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    tables.forEach(LongTable::beginCapture);
    writer.submit(() -> List.of(writeFile()), onSuccess, onFailure);
  }

  @Override
  public int doWork(long nowNs) {
    for (int i = 0; i < allSlabs.size() && !isAllocating && !isClosed; i++) {
      if (allSlabs.get(i).needsSpareSlab()) {
        allocateSpareSlab(allSlabs.get(i));
      }
    }
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    isClosed = true;
    writer.close();
    allocator.close();
  }

  private void allocateSpareSlab(Slabs slabs) {
    isAllocating = true;
    allocator.submit(
        slabs::allocateSlab,
        slab -> {
          slabs.addSlab(slab);
          isAllocating = false;
        },
        _ -> isAllocating = false);
  }

  private void readFile(StoredFile file) throws IOException {
    try (PackedLongReader input = new PackedLongReader(store, file, /* firstBlockPosition= */ 0)) {
      for (LongTable table : tables) {
        new TableReader(table).readTable(input);
      }
    }
  }

  private StoredFile writeFile() throws IOException {
    tables.forEach(table -> table.getCapture().clearChanges());
    try (StoredFileWriter file = store.createWriter("tables")) {
      PackedLongWriter output = new PackedLongWriter(file);
      for (LongTable table : tables) {
        new TableWriter(table).writeTable(output);
      }
      output.flush();
      return file.finish();
    } finally {
      tables.forEach(table -> table.getCapture().end());
    }
  }
}
