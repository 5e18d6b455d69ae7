package dev.orderpipe.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The portable {@link AsyncWriter}, which makes blocking writes on a worker that it owns. */
final class WorkerWriter implements AsyncWriter, Worker.Job {
  private final Worker worker;
  private @Nullable DiskFile file;
  private long position;
  private byte[] source = new byte[0];
  private int length;
  private boolean completed = true;
  private @Nullable IOException failure;

  WorkerWriter(Worker worker) {
    this.worker = worker;
  }

  @Override
  public void startWrite(DiskFile file, long position, byte[] source, int length) {
    this.file = file;
    this.position = position;
    this.source = source;
    this.length = length;
    completed = false;
    failure = null;
    worker.submit(this);
  }

  @Override
  public boolean isCompleted() throws IOException {
    if (failure != null) {
      throw failure;
    }
    return completed;
  }

  @Override
  public void run() throws IOException {
    requireNonNull(file).write(position, source, 0, length);
  }

  @Override
  public void complete(@Nullable IOException failure) {
    this.failure = failure;
    completed = true;
  }

  @Override
  public void close() {
    worker.close();
  }
}
