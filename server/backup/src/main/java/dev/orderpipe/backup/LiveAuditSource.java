package dev.orderpipe.backup;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.recorder.GapFiller;
import dev.orderpipe.recorder.store.AuditLimits;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the audit records of a partition's running sequencers. */
final class LiveAuditSource implements AuditSource {
  private static final Logger LOG = LoggerFactory.getLogger(LiveAuditSource.class);

  /** A sequencer that has just started serves its record only after it has joined its group. */
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);

  /** What one sequencer knows about an entry. */
  private enum Comparison {
    EQUAL,
    DIFFERENT,
    NOT_DECIDED,
    DISCARDED,
    UNKNOWN
  }

  private final List<NodeId> donors;
  private final FeedClient feed;
  private final SlotChannel slots;
  private final Clock clock;

  LiveAuditSource(List<NodeId> donors, FeedClient feed, SlotChannel slots, Clock clock) {
    this.donors = new ArrayList<>(donors);
    this.feed = feed;
    this.slots = slots;
    this.clock = clock;
  }

  @Override
  public void fetchRecord(AuditStore record, long firstSequence, long lastSequence)
      throws IOException {
    GapFiller filler =
        new GapFiller(donors, record, new AuditLimits(Long.MAX_VALUE, Long.MAX_VALUE), feed, slots);
    List<AuditStore.Gap> previousGaps = List.of();
    List<AuditStore.Gap> gaps = listGaps(record, firstSequence, lastSequence);
    // A gap beside a file of another history can end inside an entry, and then never closes.
    while (!gaps.equals(previousGaps) && filler.fillGaps(gaps, clock.getMonotonicNs())) {
      previousGaps = gaps;
      gaps = listGaps(record, firstSequence, lastSequence);
    }
    filler.completeFile();
  }

  /** Returns what {@code record} lacks of the given range, newest first. */
  static List<AuditStore.Gap> listGaps(AuditStore record, long firstSequence, long lastSequence) {
    List<AuditStore.Gap> gaps = new ArrayList<>(record.listGaps());
    gaps.addFirst(new AuditStore.Gap(record.getLastSequence() + 1, lastSequence));
    gaps.replaceAll(
        gap ->
            new AuditStore.Gap(
                Math.max(firstSequence, gap.firstSequence()),
                Math.min(lastSequence, gap.lastSequence())));
    gaps.removeIf(gap -> gap.firstSequence() > gap.lastSequence());
    return gaps;
  }

  @Override
  public void rotateDonors() {
    Collections.rotate(donors, -1);
  }

  @Override
  public boolean contradictsEntry(long sequence, long digest) throws IOException {
    return Polling.waitForValue(
            ANSWER_TIMEOUT, () -> findContradiction(sequence, digest), Optional::isPresent)
        .flatMap(result -> result)
        .orElseThrow(
            () ->
                new IOException(
                    "fewer than two sequencers serve their audit record at sequence number "
                        + sequence));
  }

  @Override
  public void checkAbsence(AuditStore.Gap gap) throws IOException {
    List<String> failures = new ArrayList<>();
    boolean isOffered = false;
    for (NodeId donor : donors) {
      try {
        FeedClient.Answer answer = fetchEntries(donor, gap.firstSequence());
        if (answer.status() != FetchStatus.ABSENT || answer.nextSequence() <= gap.lastSequence()) {
          isOffered |=
              answer.status() == FetchStatus.ABSENT || answer.status() == FetchStatus.FOUND;
          failures.add(donor + ": status " + answer.status());
        }
      } catch (IOException e) {
        failures.add(donor + ": " + e.getMessage());
      }
    }
    if (isOffered || donors.size() - failures.size() < NodeId.MAJORITY) {
      throw new IOException(
          "cannot copy sequence numbers %d to %d of the audit record; %s"
              .formatted(gap.firstSequence(), gap.lastSequence(), String.join("; ", failures)));
    }
  }

  @Override
  public long fetchFirstRetainedSequence() {
    return donors.stream().mapToLong(this::fetchGaplessStart).min().orElseThrow();
  }

  private long fetchGaplessStart(NodeId donor) {
    try {
      long startSequence = 1;
      FeedClient.Answer answer = fetchEntries(donor, startSequence);
      while (answer.nextSequence() > startSequence
          && answer.nextSequence() <= answer.lastSequence()) {
        startSequence = answer.nextSequence();
        answer = fetchEntries(donor, startSequence);
      }
      return answer.status() == FetchStatus.FOUND ? startSequence : Long.MAX_VALUE;
    } catch (IOException e) {
      LOG.debug("Cannot fetch the oldest sequence number from {}: {}", donor, e.toString());
      return Long.MAX_VALUE;
    }
  }

  /** Returns nothing while the answers prove neither result. */
  private Optional<Boolean> findContradiction(long sequence, long digest) {
    List<Comparison> answers =
        donors.stream().map(donor -> compareEntry(donor, sequence, digest)).toList();
    int equalCount = Collections.frequency(answers, Comparison.EQUAL);
    int differentCount = Collections.frequency(answers, Comparison.DIFFERENT);
    if (differentCount > 0 && differentCount >= equalCount) {
      return Optional.of(true);
    } else if (Collections.frequency(answers, Comparison.NOT_DECIDED) >= NodeId.MAJORITY) {
      return Optional.of(true);
    }
    return equalCount > 0 || Collections.frequency(answers, Comparison.DISCARDED) >= NodeId.MAJORITY
        ? Optional.of(false)
        : Optional.empty();
  }

  private Comparison compareEntry(NodeId donor, long sequence, long digest) {
    try {
      FeedClient.Answer answer = fetchEntries(donor, sequence);
      if (answer.status() == FetchStatus.ABSENT && answer.nextSequence() == sequence + 1) {
        answer = fetchEntries(donor, sequence + 1);
      }
      if (answer.status() == FetchStatus.ABSENT) {
        return Comparison.DISCARDED;
      } else if (answer.status() == FetchStatus.NOT_DECIDED) {
        return Comparison.NOT_DECIDED;
      }
      DecidedEntry entry = answer.entries().nextEntry();
      while (entry != null && entry.getLastSequence() < sequence) {
        entry = answer.entries().nextEntry();
      }
      if (entry == null) {
        return Comparison.UNKNOWN;
      }
      boolean isEqual =
          entry.getFirstSequence() > sequence
              ? entry.isSuccessorOf(digest)
              : entry.getDigest() == digest;
      return isEqual ? Comparison.EQUAL : Comparison.DIFFERENT;
    } catch (IOException e) {
      LOG.debug("Cannot fetch sequence number {} from {}: {}", sequence, donor, e.toString());
      return Comparison.UNKNOWN;
    }
  }

  private FeedClient.Answer fetchEntries(NodeId donor, long sequence) throws IOException {
    return feed.fetchEntries(slots.getAddress(donor), sequence, /* maxWaitMs= */ 0);
  }
}
