package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CommandAccounts;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TradingDayChangedDecoder;
import dev.orderpipe.protocol.record.UndatedIdLimitDecoder;
import dev.orderpipe.simulator.check.IdentityModel.Reply;
import dev.orderpipe.workload.check.ControlLog;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the reply to every committed request of one partition, whoever sent it and whether or not
 * the answer arrived, against the {@link IdentityModel} and the {@link TradingChecker}.
 */
public final class RequestChecker {
  private static final int VERSION = EndOfDayDecoder.SCHEMA_VERSION;

  /** For each committed record without a reply so far: what to do with that reply. */
  private final Queue<Consumer<Reply>> pendingChecks = new ArrayDeque<>();

  private final Map<Reason, Long> reasonCounts = new EnumMap<>(Reason.class);
  private final RequestReader reader = new RequestReader();
  private final RecordValidator validator = new RecordValidator();

  private final TradingChecker trading = new TradingChecker();
  private final CommandModel commands = new CommandModel(trading);
  private final QueryChecker queries = new QueryChecker(trading);
  private final DateModel dates = new DateModel();
  private final IdentityModel identities = new IdentityModel(dates, trading);
  private @Nullable FixChecker fixChecker;
  private int endOfDayCount;
  private ControlLog controls = new ControlLog();
  private HashRange range = HashRange.ALL;

  /** Returns the entries that the load's checker needs. */
  public ControlLog getControlLog() {
    return controls;
  }

  public TradingChecker getTradingChecker() {
    return trading;
  }

  public QueryChecker getQueryChecker() {
    return queries;
  }

  /** Returns how many requests got each reason, duplicates included. */
  public Map<Reason, Long> getReasonCounts() {
    return reasonCounts;
  }

  /** Returns what a retry of a dated request would get if its date were kept for good. */
  public @Nullable Answer findDecision(GeneratedRequest request, int tradingDay) {
    IdentityModel.Decision decision =
        identities.findDatedDecision(
            new IdentityModel.Id(
                request.getAccount(), request.formatId(), request.getType().isVenueEvent()),
            TradingDays.toEpochDay(tradingDay));
    // The attempts of a generated ID differ at most in their side and client.
    Side side = request.isBuy() ? Side.BUY : Side.SELL;
    if (decision == null
        || !decision.request().matchesInstrument("", side)
        || !decision.request().matchesClient(Objects.requireNonNullElse(request.getClient(), ""))) {
      return null;
    }
    return new Answer()
        .setResult(
            decision.reason(),
            decision.request().sequence(),
            /* duplicate= */ true,
            /* resubmitted= */ true);
  }

  /**
   * Makes this the checker of a child, whose replies through {@code forkSequence} may be pending.
   */
  void forkControlLog(ControlLog parent, long forkSequence) {
    long knownSequence = controls.getKnownSequence();
    controls = new ControlLog(parent, forkSequence);
    controls.advanceKnownSequence(knownSequence);
  }

  void setFixChecker(FixChecker checker) {
    fixChecker = checker;
  }

  /** Takes the next committed record. */
  public void addRecord(BatchReader record) {
    Consumer<Reply> check = createCheck(record);
    long sequence = record.getSequence();
    OptionalLong account = findAccount(record);
    pendingChecks.add(
        reply -> {
          boolean isOwned = account.isEmpty() || range.containsAccount(account.getAsLong());
          if (isOwned == (reply.reason() == Reason.WRONG_PARTITION)) {
            throw new CheckFailure(
                RequestChecker.class,
                "sequence %d, of %s, got %s in the range %s"
                    .formatted(sequence, account, reply.reason(), range));
          } else if (isOwned) {
            check.accept(reply);
          } else {
            reasonCounts.merge(reply.reason(), 1L, Long::sum);
          }
        });
  }

  /** Takes a correct risk replica's output, which precedes the replies. */
  public void addRiskOutput(BatchReader output) {
    while (output.next()) {
      if (output.getSequence() > controls.getKnownSequence()) {
        queries.addAnswer(output);
      }
    }
  }

  /** Takes the reply to the next record. */
  public void checkReply(long sequence, byte reasonCode, long originalSequence) {
    Reason reason = Objects.requireNonNullElse(Reason.fromCode(reasonCode), Reason.OK);
    Consumer<Reply> check = pendingChecks.remove();
    if (reason != Reason.MALFORMED && reason != Reason.NOT_PERMITTED) {
      check.accept(new Reply(reason, originalSequence));
    }
    controls.advanceKnownSequence(sequence);
  }

  private OptionalLong findAccount(BatchReader record) {
    RecordType type = record.getRecordType();
    if (validator.validate(record) != Reason.OK) {
      return OptionalLong.empty();
    } else if (type.hasRequestId()) {
      return OptionalLong.of(validator.getRequest().getAccount());
    }
    long account = CommandAccounts.findAccount(type, record.getBuffer(), record.getBodyOffset());
    return account == CommandAccounts.NO_ACCOUNT ? OptionalLong.empty() : OptionalLong.of(account);
  }

  private void applySplit(SplitCommit commit) {
    range = commit.getOwnedRange();
    trading.getModel().keepHalf(range, commit.isChild());
  }

  private Consumer<Reply> createCheck(BatchReader record) {
    long sequence = record.getSequence();
    RecordType type = RecordType.fromCode(record.getType());
    Buffer buffer = record.getBuffer();
    int offset = record.getBodyOffset();
    if (type.hasRequestId() && reader.wrap(record).isValid()) {
      LoggedRequest request = LoggedRequest.copyOf(sequence, reader);
      TradingChecker.Origin origin =
          new TradingChecker.Origin(
              record.getSessionId(), record.getTimestampMicros(), record.getFormatVersion());
      return reply -> checkRequest(request, origin, reply);
    } else if (type == RecordType.END_OF_DAY
        && record.getBodyLength() >= EndOfDayDecoder.BLOCK_LENGTH) {
      int number =
          new EndOfDayDecoder()
              .wrap(buffer, offset, EndOfDayDecoder.BLOCK_LENGTH, VERSION)
              .number();
      return _ -> applyEndOfDay(sequence, number);
    } else if (type == RecordType.TRADING_DAY_CHANGED
        && record.getSessionId() == Sessions.SEQUENCER) {
      TradingDayChangedDecoder days =
          new TradingDayChangedDecoder()
              .wrap(buffer, offset, TradingDayChangedDecoder.BLOCK_LENGTH, VERSION);
      int currentDay = days.currentDay();
      int latestDay = days.latestDay();
      return _ -> changeDays(sequence, currentDay, latestDay);
    } else if (type == RecordType.SPLIT_COMMITTED && record.getSessionId() == Sessions.SEQUENCER) {
      SplitCommit commit = SplitCommit.decodeRecord(record);
      return _ -> applySplit(commit);
    } else if (type == RecordType.UNDATED_ID_LIMIT && record.getSessionId() == Sessions.SEQUENCER) {
      long limit =
          new UndatedIdLimitDecoder()
              .wrap(buffer, offset, UndatedIdLimitDecoder.BLOCK_LENGTH, VERSION)
              .maxUndatedIds();
      return _ -> identities.setUndatedIdLimit(limit);
    }
    Consumer<Reason> check =
        Objects.requireNonNullElseGet(
            queries.createCheck(record), () -> commands.createCheck(record));
    return reply -> {
      if (reply.reason() != Reason.OK) {
        reasonCounts.merge(reply.reason(), 1L, Long::sum);
      }
      check.accept(reply.reason());
    };
  }

  private void checkRequest(LoggedRequest request, TradingChecker.Origin origin, Reply reply) {
    reasonCounts.merge(reply.reason(), 1L, Long::sum);
    queries.observeRequest(request);
    if (request.type() == RecordType.DECISION_QUERY) {
      identities.checkDecisionQuery(request, reply);
    } else if (request.type() == RecordType.ORDER_STATUS_QUERY) {
      queries.checkOrderStatus(request);
    } else if (identities.checkRequest(request, reply)) {
      trading.checkDecision(request, origin, reply.reason());
    }
    if (fixChecker != null) {
      fixChecker.addReply(request, reply, trading);
    }
  }

  private void applyEndOfDay(long sequence, int number) {
    if (number == endOfDayCount + 1) {
      endOfDayCount = number;
      trading.getModel().expireOrders(sequence);
      trading.getFills().forgetClosedOrders();
      controls.addEndOfDay(sequence);
    }
  }

  private void changeDays(long sequence, int currentDay, int latestDay) {
    if (currentDay != dates.getCurrentDay()) {
      controls.addDayChange(sequence, TradingDays.fromEpochDay(currentDay));
    }
    dates.changeDays(currentDay, latestDay);
    trading.getFills().forgetClosedOrders();
    trading.getModel().changeDay(currentDay);
  }
}
