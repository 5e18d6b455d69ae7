package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.SessionRefusedException;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.AnswerCounts;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.GatewayLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends a {@link RequestFile} on one thread, and writes its results on the caller's. */
public final class Replay implements AutoCloseable {
  /** Follows a replay, on the thread that executes it. */
  public interface Listener {
    /**
     * The rows are refused: with {@code takeOver} until the cluster responds, and otherwise all.
     */
    void onConnectFailure(ConnectException failure);

    void onProgress(long resultCount);
  }

  /** Sending pauses this many rows after the oldest one without a result. */
  private static final int MAX_WINDOW = 1 << 22;

  private static final int RELEASE_INTERVAL = 1024;

  /** Before a file of this length, the sender compiles its own request path. */
  public static final long MIN_WARM_UP_ROWS = 200_000;

  private final RequestFile requests;
  private final ReplaySettings settings;
  private final Listener listener;
  private final History history;
  private final AnswerCounts counts = new AnswerCounts();

  /** Null if the file has no rows. */
  private @Nullable GatewayLoop loop;

  private boolean connected;

  private Replay(RequestFile requests, ReplaySettings settings, Listener listener) {
    this.requests = requests;
    this.settings = settings;
    this.listener = listener;
    history = new History(requests.getRowCount(), MAX_WINDOW);
  }

  /**
   * Opens the sessions of the file's gateways.
   *
   * @throws SessionRefusedException if one of them is in use
   */
  public static Replay connect(
      ClusterDirectory directory, RequestFile requests, ReplaySettings settings, Listener listener)
      throws IOException {
    Replay replay = new Replay(requests, settings, listener);
    if (requests.getRowCount() > 0) {
      replay.connectGateways(directory);
    }
    return replay;
  }

  /** Returns when every row has its result. */
  public AnswerCounts execute(OutputStream output) throws IOException {
    try (ResultWriter writer = new ResultWriter(output, requests.isSortedByTime())) {
      if (loop != null) {
        startSending(loop);
        writeResults(loop, writer);
        loop.awaitBackgroundRun();
      }
    }
    return counts;
  }

  /** Returns whether another process holds one of the gateway IDs. Call it after the execution. */
  public boolean isFenced() {
    return hasGateway(Gateway::isFenced);
  }

  /** See {@link Gateway#isKeyRevoked}. Call it after the execution. */
  public boolean isKeyRevoked() {
    return hasGateway(Gateway::isKeyRevoked);
  }

  /** See {@link Gateway#hasLostDecisions}. Call it after the execution. */
  public boolean hasLostDecisions() {
    return hasGateway(Gateway::hasLostDecisions);
  }

  @Override
  public void close() {
    if (loop != null) {
      loop.close();
    }
  }

  private boolean hasGateway(Predicate<Gateway> condition) {
    return loop != null && loop.getGateways().getAll().stream().anyMatch(condition);
  }

  private void connectGateways(ClusterDirectory directory) throws IOException {
    loop =
        new GatewayLoop(
            directory,
            settings.asOperator() ? new int[] {Principals.OPERATOR} : requests.getGatewayIds(),
            settings.toGatewaySettings(),
            GatewayGroup.DEFAULT_TICK,
            /* sharesSockets= */ true);
    try {
      loop.awaitConnection();
      connected = true;
    } catch (SessionRefusedException e) {
      if (e.getKind() != SessionRefusedException.Kind.KEY_REVOKED) {
        close();
        throw e;
      }
      listener.onConnectFailure(e);
      connected = true; // Only that gateway's rows are refused.
    } catch (ConnectException e) {
      listener.onConnectFailure(e);
    }
  }

  private void startSending(GatewayLoop loop) throws IOException {
    SpoolReader rows = requests.openReader();
    if (connected && requests.getRowCount() >= MIN_WARM_UP_ROWS) {
      warmUpFileHandling();
    }
    // A holder that is found later would stop only the rows of its own gateway ID.
    boolean maySend = connected || settings.takeOver();
    loop.startInBackground(
        new ReplaySender(
            rows, history, settings, loop.getGateways(), loop.selectStartTimeNs(), maySend));
  }

  /** Decodes rows and formats results without sending anything, so that this code is compiled. */
  private void warmUpFileHandling() throws IOException {
    SpoolReader rows = requests.openReader();
    SpooledRow row = new SpooledRow();
    Request request = new Request();
    Answer answer = new Answer();
    try (ResultWriter writer =
        new ResultWriter(OutputStream.nullOutputStream(), /* arriveInRowOrder= */ true)) {
      for (long number = 0; number < MIN_WARM_UP_ROWS; number++) {
        row.readFrom(rows);
        row.toRequest(request);
        answer.setResult(Reason.OK, number, number % 2 == 0, /* resubmitted= */ false);
        writer.writeResult(row, 0, answer.setTimeNs((row.timeMicros + number) * 1000));
      }
    }
  }

  private void writeResults(GatewayLoop loop, ResultWriter writer) throws IOException {
    SpoolReader rows = requests.openReader();
    SpooledRow row = new SpooledRow();
    Answer answer = new Answer();
    for (long number = 0; rows.hasNext(); number++) {
      while (!history.hasAnswer(number)) {
        writer.flush();
        listener.onProgress(number);
        loop.awaitMoreAnswers();
      }
      history.readAnswer(number, answer);
      row.readFrom(rows);
      writer.writeResult(row, answer.getPartition(), answer);
      counts.countAnswer(answer);
      // The sender reads the released count for every submission.
      if (number % RELEASE_INTERVAL == 0) {
        history.releaseNumbers(number + 1);
      }
    }
  }
}
