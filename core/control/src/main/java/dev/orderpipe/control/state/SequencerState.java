package dev.orderpipe.control.state;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.control.state.ControlRecord.ActivateVersion;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.DayBoundaries;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.ControlRecord.SessionClosed;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.control.state.ControlRecord.TestCluster;
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.slot.SlotTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's replicated state: a pure function of a prefix of the log. Every member holds the
 * committed state. The leader also holds a speculative copy that includes its uncommitted batches.
 *
 * <p>The membership, the slot table and the epoch describe the local site's nodes, so the records
 * with which the other site changed its own have no effect.
 */
public final class SequencerState {
  private static final int SNAPSHOT_VERSION = 4;
  private static final int MAX_FIXED_FIELD_BYTES = 384;

  /** Returns the effect of the record that a legacy batch is on, or null if it has none. */
  public interface LegacyDecoder {
    @Nullable ControlRecord decodeRecord(BatchReader batch);
  }

  private final BatchReader batch = new BatchReader();
  private final ControlRecordFilter filter = new ControlRecordFilter();
  private final CheckpointState checkpoints = new CheckpointState();
  private final SessionTable sessions = new SessionTable();
  private final Membership membership = new Membership();
  private final CalendarState calendar = new CalendarState();
  private final SiteState sites = new SiteState();
  private final SplitState splits = new SplitState();
  private @Nullable PartitionSettings settings;
  private boolean testCluster;
  private OpenOrderLimit openOrderLimit = new OpenOrderLimit(0, 0);
  private long maxUndatedIds = Long.MAX_VALUE;
  private SlotTable slotTable = SlotTable.INITIAL;
  private KeyTable keys = KeyTable.INITIAL;
  private long lastSequence;
  private long lastTimestampMicros;

  /** The last entry in the format of an earlier release, or 0. */
  private long lastLegacyIndex;

  private int epoch = 1;
  private int activeVersion = VersionRange.INITIAL_VERSION;

  /** Exceeds {@code activeVersion} between an operator's command and the leader's answer. */
  private int requestedVersion;

  /** The index of the batch that last raised {@code activeVersion}, or 0. */
  private long activationIndex;

  /** Applies the next batch, and returns its last control record that took effect, if any. */
  public @Nullable ControlRecord applyBatch(
      long index, long digest, Buffer payload, int offset, int length) {
    return applyBatch(index, digest, payload, offset, length, _ -> null);
  }

  /** {@code legacyDecoder} reads each record of a batch that an earlier release wrote. */
  public @Nullable ControlRecord applyBatch(
      long index,
      long digest,
      Buffer payload,
      int offset,
      int length,
      LegacyDecoder legacyDecoder) {
    batch.wrap(payload, offset, length);
    Invariants.check(
        batch.getFirstSequence() == lastSequence + 1,
        "sequence numbers are consecutive",
        batch.getFirstSequence(),
        lastSequence);
    boolean isLegacy = batch.isLegacy();
    lastLegacyIndex = isLegacy ? index : lastLegacyIndex;
    Invariants.check(
        isLegacy || batch.getFormatVersion() == activeVersion,
        "a batch has the active version",
        batch.getFormatVersion(),
        activeVersion);
    Invariants.check(
        !sites.getMap().isSealed() || ControlRecordFilter.isTimelineStart(batch),
        "nothing is decided after a seal",
        index,
        lastSequence);
    ControlRecord applied = null;
    while (batch.next()) {
      long expectedNumber = sessions.getNextRequestNumber(batch.getSessionId());
      Invariants.check(
          batch.getRequestNumber() == expectedNumber,
          "a session's request numbers are consecutive",
          batch.getSessionId(),
          expectedNumber);
      // A gateway sends no control records, so its whole run only advances its request number.
      if (!isLegacy && Sessions.isGateway(batch.getSessionId())) {
        batch.skipToLastInRun();
      }
      sessions.setNextRequestNumber(batch.getSessionId(), batch.getRequestNumber() + 1);
      ControlRecord record =
          isLegacy ? legacyDecoder.decodeRecord(batch) : filter.decodeRecord(batch, calendar);
      if (record != null
          && (sites.isPrimary() || !ControlRecordFilter.concernsOnlyPrimary(record))) {
        applyRecord(record, index, digest);
        applied = record;
      }
    }
    if (!(applied instanceof Checkpoint || applied instanceof CheckpointStable)) {
      checkpoints.addRecords(batch.getSequence() - lastSequence);
    }
    lastTimestampMicros = batch.getTimestampMicros();
    lastSequence = batch.getSequence();
    return applied;
  }

  private void applyRecord(ControlRecord record, long index, long digest) {
    long timestampMicros = batch.getTimestampMicros();
    switch (record) {
      case Configure configure ->
          setInitialSettings(configure.settings().withTestCluster(testCluster));
      case SessionOpened opened -> sessions.openSession(opened, timestampMicros);
      case SessionClosed closed -> sessions.closeSession(closed.sessionId(), batch.getSequence());
      case MembershipChanged change ->
          membership.setCause(change.node(), change.cause(), timestampMicros);
      case SlotReplaced replaced ->
          slotTable = slotTable.withReplacement(replaced.node(), replaced.address());
      case Checkpoint _ -> checkpoints.setNewest(index, digest, /* recordCount= */ 0);
      case CheckpointStable checkpoint -> checkpoints.applyStable(checkpoint);
      case Rewind rewind -> applyRewind(rewind);
      case ControlRecord.EpochAdopted adopted -> epoch = adopted.epoch();
      case EndOfDay end ->
          calendar.recordEndOfDay(end.number(), batch.getSequence(), timestampMicros);
      case DayBoundaries boundaries -> calendar.addBoundaries(boundaries.range());
      case TradingDayChanged change -> calendar.setDays(change, batch.getSequence());
      case UndatedIdLimit limit -> maxUndatedIds = limit.maxUndatedIds();
      case Resize resize -> settings = requireNonNull(settings, "settings").withResize(resize);
      case OpenOrderLimit limit -> openOrderLimit = limit;
      case ControlRecord.ChangeKeys command -> keys = keys.withChange(command.change());
      case ActivateVersion command -> requestedVersion = command.version();
      case VersionActivated activated -> applyVersionActivated(activated.version(), index);
      case SiteRecord site -> applySiteRecord(site);
      case SplitRecord split -> applySplitRecord(split);
      case TestCluster _ -> testCluster |= settings == null;
    }
  }

  private void applySiteRecord(SiteRecord record) {
    sites.applyRecord(record, batch.getSequence());
    if (record instanceof SiteRecord.SiteSealed) {
      membership.admitAllNodes(); // A site that only copies the log could not readmit one.
    } else if (record instanceof SiteRecord.TimelineStarted started && started.losesData()) {
      sessions.closeAllSessions(batch.getSequence());
      if (splits.getPendingPlan().exists()) {
        // The commit would wait for the child of the lost site.
        splits.applyRecord(
            new SplitRecord.SplitCancelled(splits.getLastAttempt()), batch.getSequence());
      }
    }
  }

  private void applySplitRecord(SplitRecord record) {
    long sequence = batch.getSequence();
    splits.applyRecord(record, sequence);
    if (record instanceof SplitRecord.SplitCommitted(SplitCommit commit) && commit.isChild()) {
      settings = requireNonNull(settings, "settings").withPartition(commit.getPartition());
      sites.applyFork(commit.plan(), sequence);
      sessions.applyFork(sequence);
    }
  }

  private void applyVersionActivated(int version, long index) {
    Invariants.check(
        version >= activeVersion, "the version never decreases", version, activeVersion);
    if (version > activeVersion) {
      activeVersion = version;
      activationIndex = index;
    }
    requestedVersion = 0;
  }

  private void setInitialSettings(PartitionSettings initial) {
    settings = initial;
    openOrderLimit = new OpenOrderLimit(initial.maxOpenOrders(), Long.MAX_VALUE);
  }

  private void applyRewind(Rewind record) {
    epoch = record.epoch();
    checkpoints.applyRewind(record.checkpointIndex());
  }

  /** Serializes the state. Members at the same index produce equal bytes. */
  public byte[] createSnapshot() {
    ByteBuffer output =
        ByteBuffer.allocate(
            MAX_FIXED_FIELD_BYTES
                + CalendarState.MAX_ENCODED_BYTES
                + Membership.ENCODED_BYTES
                + SessionTable.MAX_ENCODED_BYTES
                + SlotTable.MAX_ENCODED_BYTES
                + KeyTable.MAX_ENCODED_BYTES
                + SiteState.MAX_ENCODED_BYTES
                + splits.getMaxEncodedBytes());
    output.putInt(SNAPSHOT_VERSION).putLong(lastSequence).putLong(lastLegacyIndex).putInt(epoch);
    output.putInt(activeVersion).putInt(requestedVersion).putLong(activationIndex);
    checkpoints.writeTo(output);
    calendar.writeTo(output);
    membership.writeTo(output);
    sessions.writeTo(output);
    slotTable.writeTo(output);
    keys.writeTo(output);
    sites.writeTo(output.putLong(lastTimestampMicros));
    splits.writeTo(output);
    output.putLong(maxUndatedIds).put(Flags.encode(testCluster));
    if (settings != null) {
      output.putInt(settings.partition()).putInt(settings.partitionCount());
      output.putLong(settings.accountCount()).putLong(settings.maxOpenOrders());
      output.putLong(openOrderLimit.maxOpenOrders()).putLong(openOrderLimit.maxAccountRows());
    }

    return Arrays.copyOf(output.array(), output.position());
  }

  /**
   * Replaces the state by a result of {@link #createSnapshot}.
   *
   * @throws IllegalArgumentException if {@code snapshot} has an unknown format version
   */
  public void restoreSnapshot(byte[] snapshot) {
    ByteBuffer input = ByteBuffer.wrap(snapshot);
    int version = input.getInt();
    if (version != SNAPSHOT_VERSION) {
      throw new IllegalArgumentException(
          "the sequencer snapshot has format version %d, but this build reads version %d"
              .formatted(version, SNAPSHOT_VERSION));
    }
    lastSequence = input.getLong();
    lastLegacyIndex = input.getLong();
    epoch = input.getInt();
    activeVersion = input.getInt();
    requestedVersion = input.getInt();
    activationIndex = input.getLong();
    checkpoints.readFrom(input);
    calendar.readFrom(input);
    membership.readFrom(input);
    sessions.readFrom(input);
    slotTable = SlotTable.readFrom(input);
    keys = KeyTable.readFrom(input);
    lastTimestampMicros = input.getLong();
    sites.readFrom(input);
    splits.readFrom(input);
    maxUndatedIds = input.getLong();
    testCluster = input.get() != 0;
    settings = null;
    if (input.hasRemaining()) {
      setInitialSettings(
          new PartitionSettings(
              input.getInt(), input.getInt(), input.getLong(), input.getLong(), testCluster));
      openOrderLimit = new OpenOrderLimit(input.getLong(), input.getLong());
    }
  }

  /** Makes the newest checkpoint the only one, and returns the slots to their configured hosts. */
  void detachFromHistory(StageDigests digests) {
    checkpoints.retainOnlyNewest(digests);
    slotTable = SlotTable.INITIAL;
    membership.admitAllNodes();
  }

  void setPosition(long lastSequence, int epoch) {
    this.lastSequence = lastSequence;
    this.epoch = epoch;
  }

  void setLastLegacyIndex(long index) {
    lastLegacyIndex = index;
  }

  void setSettings(
      boolean testCluster, @Nullable PartitionSettings settings, OpenOrderLimit limit) {
    this.testCluster = testCluster;
    this.settings = settings;
    openOrderLimit = limit;
  }

  void setSlotTable(SlotTable table) {
    slotTable = table;
  }

  void setKeys(KeyTable table) {
    keys = table;
  }

  public KeyTable getKeys() {
    return keys;
  }

  public SlotTable getSlotTable() {
    return slotTable;
  }

  public SessionTable getSessions() {
    return sessions;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns the logged configuration, or null while the log is empty. */
  public @Nullable PartitionSettings getSettings() {
    return settings;
  }

  /** Returns the limits that the risk stage enforces. */
  public OpenOrderLimit getOpenOrderLimit() {
    return openOrderLimit;
  }

  public boolean isTestCluster() {
    return testCluster;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  /** Returns the timestamp of the last batch, or 0 directly after a migrated snapshot. */
  public long getLastTimestampMicros() {
    return lastTimestampMicros;
  }

  public SiteState getSites() {
    return sites;
  }

  /** Returns the last sequence number that this log shares with a parent, or 0. */
  public long getInheritedSequence() {
    if (sites.isUnforkedChild()) {
      return lastSequence;
    }
    return settings == null ? 0 : splits.findForkSequence(settings.partition());
  }

  public SplitState getSplits() {
    return splits;
  }

  public CalendarState getCalendar() {
    return calendar;
  }

  /** Returns the capacity of the permanent index, or {@code Long.MAX_VALUE} until one is logged. */
  public long getMaxUndatedIds() {
    return maxUndatedIds;
  }

  /**
   * Returns whether the log holds everything that must precede a session. After a migration that
   * includes a stable checkpoint: an earlier one can convert to another state than its predecessor.
   */
  public boolean acceptsSessions() {
    return settings != null
        && hasCurrentDay()
        && followsLegacyEntries(checkpoints.getStable().index());
  }

  /** Returns whether the migration has yet to log the first day after the legacy entries. */
  public boolean endsWithLegacyEntry() {
    return lastLegacyIndex != 0 && !hasCurrentDay();
  }

  /** Returns whether the log has legacy entries, and no checkpoint after them. */
  public boolean lacksMigratedCheckpoint() {
    return !followsLegacyEntries(checkpoints.getNewestIndex());
  }

  private boolean followsLegacyEntries(long index) {
    return lastLegacyIndex == 0 || index > lastLegacyIndex;
  }

  private boolean hasCurrentDay() {
    return calendar.getDays().currentDay() != BoundaryTable.NO_DAY;
  }

  /** Returns the version of the next batch. */
  public int getActiveVersion() {
    return activeVersion;
  }

  /** Returns the version of an {@link ActivateVersion} that the leader has not answered, or 0. */
  public int getRequestedVersion() {
    return requestedVersion;
  }

  /** Returns whether the newest checkpoint precedes the activation of the active version. */
  public boolean isCheckpointOfOlderVersion() {
    return checkpoints.getNewestIndex() < activationIndex;
  }

  public int getEpoch() {
    return epoch;
  }

  public CheckpointState getCheckpoints() {
    return checkpoints;
  }
}
