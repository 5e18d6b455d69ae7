package dev.orderpipe.simulator.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordDecoder;
import dev.orderpipe.control.state.SiteRecord.AdmissionChanged;
import dev.orderpipe.control.state.SiteRecord.SiteSealed;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.replica.stage.ApplyObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every entry that any site has committed, and the invariants that relate the sites' logs. */
final class HistoryTree {
  /**
   * One entry of some timeline.
   *
   * @param ownerId the site that started that timeline
   * @param requestIds by position; empty for a record without one
   */
  record Node(
      @Nullable Node parent,
      long ownerId,
      boolean isSealed,
      Admission admission,
      long firstSequence,
      long timestampMicros,
      List<String> requestIds) {}

  private record StageInput(Role role, long inputDigest) {}

  private final Map<Long, Node> nodesByDigest = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Long>> digestsBySite = new HashMap<>();
  private final Map<StageInput, Long> outputDigests = new HashMap<>();
  private final Set<Long> continuedSeals = new HashSet<>();

  HistoryTree(long firstSiteId) {
    nodesByDigest.put(0L, new Node(null, firstSiteId, false, Admission.OPEN, 1, 0, List.of()));
  }

  NodeHooks createHooks(long siteId, NodeId node) {
    return new NodeHooks() {
      @Override
      public LogListener decorateLogListener(LogListener listener) {
        return observeMember(siteId, listener);
      }

      @Override
      public ApplyObserver getApplyObserver() {
        return new ApplyObserver() {
          @Override
          public void onBatchApplied(long index, long inputDigest, long outputDigest) {
            assertThat(
                    outputDigests.computeIfAbsent(
                        new StageInput(node.role(), inputDigest), _ -> outputDigest))
                .as("the digest of %s at entry %d", node, index)
                .isEqualTo(outputDigest);
          }
        };
      }
    };
  }

  /** Returns the last entry that the site has committed. */
  Node getHead(long siteId) {
    return Objects.requireNonNull(nodesByDigest.get(getDigests(siteId).lastEntry().getValue()));
  }

  long getLastSequence(long siteId) {
    Node head = getHead(siteId);
    return head.firstSequence() + head.requestIds().size() - 1;
  }

  /** Returns the entries that lead to the site's last one, by their first sequence number. */
  NavigableMap<Long, Node> listHistory(long siteId) {
    NavigableMap<Long, Node> history = new TreeMap<>();
    for (Node node = getHead(siteId); node.parent() != null; node = node.parent()) {
      history.put(node.firstSequence(), node);
    }
    return history;
  }

  private NavigableMap<Long, Long> getDigests(long siteId) {
    return digestsBySite.computeIfAbsent(siteId, _ -> new TreeMap<>());
  }

  private LogListener observeMember(long siteId, LogListener delegate) {
    return new LogListener() {
      private long lastDigest;

      @Override
      public void onEntry(
          long index, long view, long digest, Buffer payload, int offset, int length) {
        if (!nodesByDigest.containsKey(digest)) {
          nodesByDigest.put(
              digest,
              createNode(siteId, lastDigest, new BatchReader().wrap(payload, offset, length)));
        }
        recordCommit(index, digest);
        delegate.onEntry(index, view, digest, payload, offset, length);
      }

      @Override
      public void restoreSnapshot(long index, long digest, byte[] state) {
        assertThat(nodesByDigest.containsKey(digest))
            .as("a snapshot follows a committed entry")
            .isTrue();
        recordCommit(index, digest);
        delegate.restoreSnapshot(index, digest, state);
      }

      private void recordCommit(long index, long digest) {
        assertThat(getDigests(siteId).computeIfAbsent(index, _ -> digest))
            .as("a site has one entry %d", index)
            .isEqualTo(digest);
        lastDigest = digest;
      }

      @Override
      public void onLeadershipGained(long view) {
        delegate.onLeadershipGained(view);
      }

      @Override
      public void onLeadershipLost() {
        delegate.onLeadershipLost();
      }
    };
  }

  private Node createNode(long siteId, long parentDigest, BatchReader batch) {
    Node parent = Objects.requireNonNull(nodesByDigest.get(parentDigest));
    List<String> requestIds = new ArrayList<>();
    ControlRecord record = null;
    while (batch.next()) {
      requestIds.add(
          batch.getRecordType().hasRequestId() ? new RequestReader().wrap(batch).getId() : "");
      record =
          batch.getSessionId() == Sessions.SEQUENCER
              ? ControlRecordDecoder.decodeRecord(batch)
              : null;
    }
    Admission admission =
        record instanceof AdmissionChanged changed ? changed.admission() : parent.admission();
    if (record instanceof TimelineStarted started) {
      assertThat(started.siteId()).isEqualTo(siteId);
      assertThat(started.losesData() || (parent.isSealed() && continuedSeals.add(parentDigest)))
          .as("a switchover is the only one that follows its seal")
          .isTrue();
      admission = started.losesData() ? Admission.BLOCKED : admission;
      assertThat(started.admission()).isEqualTo(admission);
    } else {
      assertThat(siteId)
          .as("a standby's log is a prefix of the primary's")
          .isEqualTo(parent.ownerId());
      assertThat(parent.isSealed()).as("an entry follows a seal").isFalse();
    }
    return new Node(
        parent,
        siteId,
        record instanceof SiteSealed,
        admission,
        batch.getFirstSequence(),
        batch.getTimestampMicros(),
        requestIds);
  }
}
