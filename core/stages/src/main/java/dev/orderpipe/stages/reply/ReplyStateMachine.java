package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DecisionDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.ReplyEncoder;
import dev.orderpipe.protocol.record.RetryDecoder;
import dev.orderpipe.protocol.record.SessionClosedDecoder;
import dev.orderpipe.protocol.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.reply.ReplyRunWriter;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import dev.orderpipe.storage.decision.DecisionStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** The reply stage: records each decision, resolves retries, and keeps the sessions' replies. */
public final class ReplyStateMachine implements StateMachine {
  private static final int VERSION = DecisionDecoder.SCHEMA_VERSION;
  private static final String SESSIONS_FILE = "reply-sessions";

  private final RetryDecoder retry = new RetryDecoder();
  private final SessionOpenedDecoder opened = new SessionOpenedDecoder();
  private final SessionClosedDecoder closed = new SessionClosedDecoder();
  private final ReplyEncoder reply = new ReplyEncoder();

  /** Empty between batches, so a snapshot does not contain it. */
  private final ReplyRunWriter run = new ReplyRunWriter();

  private final Environment environment;
  private final FileStore store;
  private final DecisionStore decisions;
  private final SessionTable sessions = new SessionTable();
  private final ReplyCounters counters;

  /** The sequence number at which the current trading day began. */
  private long dayStartSequence;

  private ReplyStateMachine(Environment environment, FileStore store, DecisionStore decisions) {
    this.store = store;
    this.environment = environment;
    this.decisions = decisions;
    counters = new ReplyCounters(environment.getMetrics());
  }

  /** Loads a snapshot as {@link Stage.Loader} describes. */
  public static ReplyStateMachine load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> files)
      throws IOException {
    byte[] encodedSessions = {};
    for (StoredFile file : files) {
      if (file.name().equals(SESSIONS_FILE)) {
        try (StoredFileReader input = store.openReader(file)) {
          encodedSessions = input.readAllBytes();
        }
      }
    }
    ReplyStateMachine machine =
        new ReplyStateMachine(
            environment, store, DecisionStore.load(environment, store, settings, files));
    if (encodedSessions.length > 0) {
      machine.decodeSessions(encodedSessions);
    }
    return machine;
  }

  /**
   * Returns this machine with a responder that sends the replies of the replica in {@code slot}.
   */
  public Stage createStage(Transport transport, int slot) {
    return new Stage(this, new ReplySender(transport, slot, environment, sessions));
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    while (batch.next()) {
      if (batch.getType() == RetryDecoder.TEMPLATE_ID) {
        decisions.request(getOriginalSequence(batch));
      }
    }
    return decisions.isReady();
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    while (batch.next()) {
      if (batch.getType() == RetryDecoder.TEMPLATE_ID) {
        decisions.prefetch(getOriginalSequence(batch));
      }
    }
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    long decisionSequence = input.getSequence();
    byte reason = Reason.OK.code();
    if (input.getType() == DecisionDecoder.TEMPLATE_ID) {
      reason =
          input.getBuffer().getByte(input.getBodyOffset() + DecisionDecoder.reasonEncodingOffset());
    } else if (input.getType() == RetryDecoder.TEMPLATE_ID) {
      decisionSequence = getOriginalSequence(input);
      reason = decisions.get(decisionSequence);
    } else {
      applyControlRecord(input);
    }
    decisions.append(input.getSequence(), reason);
    reply
        .wrap(output.getBuffer(), output.getBodyOffset())
        .sequence(decisionSequence)
        .reason(reason)
        .duplicate(Flags.encode(decisionSequence != input.getSequence()));
    output.endRecord(ReplyEncoder.TEMPLATE_ID, ReplyEncoder.BLOCK_LENGTH);
    ClientSession session = sessions.findSession(input.getSessionId());
    if (session != null) {
      addReply(session, input, decisionSequence, reason);
    }
  }

  private void applyControlRecord(BatchReader input) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    switch (input.getType()) {
      case SessionOpenedDecoder.TEMPLATE_ID -> sessions.openSession(decodeSession(buffer, offset));
      case SessionClosedDecoder.TEMPLATE_ID ->
          sessions.closeSession(
              closed.wrap(buffer, offset, SessionClosedDecoder.BLOCK_LENGTH, VERSION).sessionId());
      case EndOfDayDecoder.TEMPLATE_ID -> {
        decisions.dropBefore(dayStartSequence);
        dayStartSequence = input.getSequence();
      }
      default -> {}
    }
  }

  private void addReply(
      ClientSession session, BatchReader input, long decisionSequence, byte reason) {
    boolean duplicate = decisionSequence != input.getSequence();
    counters.countReply(reason, duplicate);
    if (duplicate) {
      run.addDuplicate(reason, decisionSequence);
    } else if (input.getType() == AccountStateDecoder.TEMPLATE_ID) {
      run.addAccountState(input.getBuffer(), input.getBodyOffset());
    } else {
      run.addDecision(reason);
    }
    if (input.isLastInRun() || run.isFull()) {
      Buffer finished =
          run.finishRun(input.getRequestNumber(), input.getSequence(), getStateHash());
      sessions.appendRun(session, finished, input.getOldestUnanswered());
    }
  }

  private long getOriginalSequence(BatchReader input) {
    return retry
        .wrap(input.getBuffer(), input.getBodyOffset(), RetryDecoder.BLOCK_LENGTH, VERSION)
        .originalSequence();
  }

  private ClientSession decodeSession(Buffer buffer, int offset) {
    opened.wrap(buffer, offset, SessionOpenedDecoder.BLOCK_LENGTH, VERSION);
    int addressOffset = offset + SessionOpenedDecoder.addressEncodingOffset();
    return new ClientSession(
        opened.sessionId(),
        opened.sessionNumber(),
        Addresses.decode(buffer, addressOffset, opened.port()),
        new ReplyLog());
  }

  @Override
  public long getStateHash() {
    return decisions.getStateHash() + sessions.getContentHash() + dayStartSequence;
  }

  /** Copies the sessions at once: they hold only the replies that are still in flight. */
  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    byte[] encodedSessions = encodeSessions();
    decisions.writeSnapshot(
        () -> {
          try (StoredFileWriter output = store.createWriter(SESSIONS_FILE)) {
            output.write(encodedSessions);
            return output.finish();
          }
        },
        onSuccess,
        onFailure);
  }

  private byte[] encodeSessions() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeLong(dayStartSequence);
      sessions.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void decodeSessions(byte[] encodedSessions) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(encodedSessions));
    dayStartSequence = input.readLong();
    sessions.readFrom(input);
  }

  @Override
  public void close() {
    decisions.close();
  }
}
