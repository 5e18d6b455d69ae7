package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the voters of a new leader. A voter whose statuses arrive, but whose entries do not, is
 * left out if the two others are a quorum, which holds every committed entry too.
 */
public final class VoterSelection {
  private static final Logger LOG = LoggerFactory.getLogger(VoterSelection.class);

  /** Allows for several repetitions of a repair request. */
  private static final long DELIVERY_TIMEOUT_NS = 100_000_000;

  private final MemberContext context;
  private @Nullable MemberStatus omittedVoter;
  private @Nullable MemberStatus awaitedVoter;
  private long awaitedIndex;
  private long deadlineNs;
  private boolean mayOmit = true;

  public VoterSelection(MemberContext context) {
    this.context = context;
    context.view().addResetAction(this::reset);
  }

  List<MemberStatus> listVoters() {
    return context.members().getAll().stream().filter(this::isVoter).toList();
  }

  boolean isVoter(MemberStatus member) {
    return member.isVotingIn(context.view().getNumber())
        && context.members().isInContact(member)
        && !member.equals(omittedVoter);
  }

  /** Called while the entry at {@code index} is awaited; returns true if it omits {@code voter}. */
  boolean omitIfStalled(MemberStatus voter, long index) {
    long nowNs = context.clock().getNowNs();
    if (!voter.equals(awaitedVoter) || index != awaitedIndex) {
      awaitedVoter = voter;
      awaitedIndex = index;
      deadlineNs = nowNs + DELIVERY_TIMEOUT_NS;
    }
    if (!mayOmit
        || nowNs < deadlineNs
        || voter.equals(context.members().getSelf())
        || !LogSelection.isQuorum(
            listVoters().stream().filter(other -> !other.equals(voter)).toList())) {
      return false;
    }
    LOG.warn("Starting the view without {}, which does not deliver entry {}", voter, index);
    context.countEvent("log_omitted_voters_total");
    omittedVoter = voter;
    mayOmit = false;
    return true;
  }

  /** Counts the omitted voter again for the rest of this view. */
  void readmitVoter() {
    omittedVoter = null;
  }

  private void reset() {
    omittedVoter = null;
    awaitedVoter = null;
    mayOmit = true;
  }
}
