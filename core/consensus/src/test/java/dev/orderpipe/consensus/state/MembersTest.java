package dev.orderpipe.consensus.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.DetectionSettings;
import dev.orderpipe.consensus.TestGroup;
import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.StatusEncoder;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.consensus.store.StoreSettings;
import dev.orderpipe.consensus.store.VoteStore;
import dev.orderpipe.io.Environment;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MembersTest {
  private static final int PEER = 1;

  private final Simulation simulation = new Simulation(1);
  private final ProtocolClock clock =
      new ProtocolClock(0, Duration.ofNanos(ProtocolClock.BUSY_TICK_NS));
  private VoteStore votes;
  private Members members;

  @BeforeEach
  void setUp() throws IOException {
    StoreSettings settings = StoreSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES);
    Environment environment = simulation.createProcess("member");
    votes =
        new LogStore(environment, settings, simulation.createDisk(), simulation.createDisk())
            .getVotes();
    members = createMembers();
  }

  private Members createMembers() {
    DelayMeter meter = new DelayMeter(0, simulation.createProcess("meter"));
    return new Members(0, votes, clock, DetectionSettings.TOLERANT, meter);
  }

  @Test
  void newIncarnationDiscardsTheVoteOfTheEarlierOne() {
    receiveStatus(5, 100, Phase.VIEW_CHANGE);
    assertThat(members.getStatus(PEER).isVotingIn(3)).isTrue();
    receiveStatus(6, 1, Phase.HANDSHAKE);
    receiveStatus(5, 101, Phase.VIEW_CHANGE);
    assertThat(members.getStatus(PEER).isVotingIn(3)).isFalse();
  }

  @Test
  void earlierIncarnationStaysFencedAfterARestart() {
    receiveStatus(6, 1, Phase.HANDSHAKE);
    members = createMembers();
    receiveStatus(5, 101, Phase.VIEW_CHANGE);
    assertThat(members.getStatus(PEER).isPublished()).isFalse();
  }

  @Test
  void reorderedStatusDoesNotReplaceANewerOne() {
    receiveStatus(5, 2, Phase.ACTIVE);
    receiveStatus(5, 1, Phase.VIEW_CHANGE);
    assertThat(members.getStatus(PEER).isActiveIn(3)).isTrue();
  }

  @Test
  void repeatedRestartCountIsFencedWithALowerOrHigherTag() {
    receiveStatus(5, /* tag= */ 7, 1, Phase.ACTIVE);
    receiveStatus(5, /* tag= */ 6, 2, Phase.VIEW_CHANGE);
    receiveStatus(5, /* tag= */ 8, 3, Phase.VIEW_CHANGE);
    assertThat(members.getStatus(PEER).isActiveIn(3)).isTrue();
  }

  private void receiveStatus(long restartCount, long statusNumber, Phase phase) {
    receiveStatus(restartCount, /* tag= */ 0, statusNumber, phase);
  }

  private void receiveStatus(long restartCount, long tag, long statusNumber, Phase phase) {
    MemberStatus status = new MemberStatus(PEER);
    new StatusEncoder()
        .wrap(status.getBuffer(), 0)
        .incarnations(PEER, (restartCount << Incarnations.TAG_BITS) | tag)
        .statusNumber(statusNumber)
        .view(3)
        .phase(phase);
    members.onStatus(PEER, status.getFields());
  }
}
