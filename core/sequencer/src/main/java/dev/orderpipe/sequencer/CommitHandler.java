package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.state.ControlRecord;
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
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SiteRecord;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.transport.ActiveVersion;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.sequencer.session.ClientEndpoint;
import dev.orderpipe.sequencer.stream.Emitter;
import java.util.SortedMap;

/** Applies committed entries to the state, performs their side effects, and emits them. */
final class CommitHandler {
  private final RecentDigests recentDigests = new RecentDigests();
  private final RestorePointServer restorePoints = new RestorePointServer();
  private final SequencerState state;
  private final ReplicatedLog log;
  private final Emitter emitter;
  private final ClusterMonitor monitor;
  private final ClientEndpoint clients;
  private final LogMigration migration;
  private final ActiveVersion version;
  private final Keyring keyring;
  private final ControlEventLog events;

  /** The end of the log when this member first was active after a start or a restored snapshot. */
  private long catchUpIndex = Long.MAX_VALUE;

  private long lastDigest;

  CommitHandler(
      SequencerState state,
      ReplicatedLog log,
      Emitter emitter,
      ClusterMonitor monitor,
      ClientEndpoint clients,
      LogMigration migration,
      Transport transport,
      Metrics metrics) {
    this.state = state;
    this.log = log;
    this.emitter = emitter;
    this.monitor = monitor;
    this.clients = clients;
    this.migration = migration;
    version = transport.getActiveVersion();
    keyring = transport.getKeyring();
    events = new ControlEventLog(metrics);
    restartStream(0, 0);
  }

  /** Returns false while the state is that of old entries, which must not be announced. */
  boolean isCaughtUp() {
    if (log.getState() == MemberState.ACTIVE) {
      catchUpIndex = Math.min(catchUpIndex, log.getLastIndex());
    }
    return log.getCommitIndex() >= catchUpIndex && log.getState() != MemberState.RECOVERING;
  }

  void restoreSnapshot(long index, long digest, byte[] storedSnapshot) {
    byte[] snapshot = migration.convertSnapshot(index, storedSnapshot);
    state.restoreSnapshot(snapshot);
    version.activateVersion(state.getActiveVersion());
    keyring.mergeTable(state.getKeys());
    restorePoints.recordBase(index, snapshot, state);
    monitor.getClusterClock().setCurrentDay(state.getCalendar().getDays().currentDay());
    lastDigest = digest;
    catchUpIndex = Long.MAX_VALUE;
    recentDigests.recordBatch(index, state.getLastSequence(), digest);
    applyMembership();
    restartStream(index, digest);
  }

  /** Returns whether the entry had a control record. */
  boolean applyEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    KeyTable previousKeys = state.getKeys();
    ControlRecord record = state.applyBatch(index, digest, payload, offset, length, migration);
    if (!state.getKeys().equals(previousKeys)) {
      keyring.mergeTable(state.getKeys());
    }
    recentDigests.recordBatch(index, state.getLastSequence(), digest);
    lastDigest = digest;
    restorePoints.recordEntry(state.getLastSequence(), record);
    clients.recordCommit(state.getLastSequence());
    if (record != null) {
      applySideEffects(index, record);
      if (index > catchUpIndex) {
        events.reportRecord(index, record);
      }
    }
    emitter.onEntry(index, view, digest, payload, offset, length);
    return record != null;
  }

  long getLastDigest() {
    return lastDigest;
  }

  /**
   * Rewinds to the stable checkpoint if {@code epoch} is new. A learner cannot log a rewind, so its
   * leader only announces the epoch, and the other sequencers learn it from the replicas' reports.
   */
  void raiseEpoch(int epoch) {
    boolean mayHaveCopied =
        state.getSites().getMap().primary().exists() || state.getSplits().getVersion() != 0;
    if (epoch > monitor.getEpoch() && mayHaveCopied) {
      monitor.setEpoch(epoch);
      restartStream(
          state.getCheckpoints().getStable().index(),
          state.getCheckpoints().getStable().logDigest());
    }
  }

  RestorePointServer getRestorePoints() {
    return restorePoints;
  }

  SortedMap<Long, Long> getRecentDigests() {
    return recentDigests.getDigestsBySequence();
  }

  private void applySideEffects(long index, ControlRecord record) {
    StableCheckpoint stable = state.getCheckpoints().getStable();
    switch (record) {
      case SessionOpened opened -> clients.notifyClient(opened.sessionId());
      case MembershipChanged _ -> applyMembership();
      case SiteRecord _, SplitRecord _ -> {
        applyMembership();
        clients.notifyAllClients();
      }
      case Checkpoint _ -> {
        byte[] snapshot = state.createSnapshot();
        restorePoints.recordCheckpoint(snapshot);
        // A snapshot among the legacy entries would lack the migration's own state.
        if (index > log.getDurableSnapshotIndex() && !state.lacksMigratedCheckpoint()) {
          log.saveSnapshot(snapshot);
        }
      }
      case CheckpointStable _ -> trimLog();
      case Rewind _ -> restartStream(stable.index(), stable.logDigest());
      case ControlRecord.EpochAdopted adopted -> raiseEpoch(adopted.epoch());
      case TradingDayChanged _ -> {
        monitor.getClusterClock().setCurrentDay(state.getCalendar().getDays().currentDay());
        clients.notifyAllClients();
      }
      case EndOfDay _, DayBoundaries _, Resize _, OpenOrderLimit _, UndatedIdLimit _ ->
          clients.notifyAllClients();
      case VersionActivated activated -> version.activateVersion(activated.version());
      case Configure _,
          ActivateVersion _,
          ControlRecord.ChangeKeys _,
          SessionClosed _,
          SlotReplaced _,
          ControlRecord.TestCluster _ -> {}
    }
  }

  private void trimLog() {
    StableCheckpoint stable = state.getCheckpoints().getStable();
    StableCheckpoint fallback = state.getCheckpoints().getFallback();
    StableCheckpoint oldest = fallback.index() < stable.index() ? fallback : stable;
    log.trim(oldest.index());
    emitter.setStableCheckpointIndex(stable.index());
    // After a restart, a retained rewind entry can have moved the stream into the trimmed log.
    if (emitter.getNextIndex() <= oldest.index()) {
      restartStream(oldest.index(), oldest.logDigest());
    }
  }

  private void applyMembership() {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      log.setExcluded(
          replicaIndex, state.getMembership().isEjected(NodeId.of(Role.SEQUENCER, replicaIndex)));
      emitter.setEjected(
          replicaIndex, state.getMembership().isEjected(NodeId.of(Role.ORDER, replicaIndex)));
    }
  }

  private void restartStream(long index, long digest) {
    monitor.setEpoch(Math.max(monitor.getEpoch(), state.getEpoch()));
    emitter.restartAfter(monitor.getEpoch(), index, digest);
  }
}
