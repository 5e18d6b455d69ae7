package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.recovery.WitnessRequirement;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;
import dev.orderpipe.protocol.witness.WitnessResponseEncoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The responses that let a quorum use its log. */
class WitnessCheckTest extends GroupScenario {
  private MemberContext context;
  private WitnessCheck check;

  @BeforeEach
  void reopenLog() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
    group.commitEntries(3);
    group.awaitConvergence();
    second.crash();
    context = reopenMember(second);
    check = new WitnessCheck(context);
    check.requireWitnesses();
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          REQUIREMENT,                   ORDER,               RISK,                    REPLY,                   ACCEPTED
          TWO_CURRENT,                   match match silent,  match silent match,      silent match match,      true
          TWO_CURRENT,                   silent match match,  silent silent silent,    silent silent silent,    true
          TWO_CURRENT,                   match silent silent, silent match silent,     silent silent match,     false
          TWO_CURRENT,                   match stale stale,   match stale stale,       match stale stale,       false
          TWO_CURRENT,                   match match match,   match match match,       match match otherDigest, false
          TWO_CURRENT,                   match match match,   match match otherDigest, match match otherDigest, false
          TWO_CURRENT,                   match match match,   match match laterIndex,  match match laterIndex,  false
          TWO_CURRENT,                   match late silent,   match late silent,       match late silent,       true
          TWO_CURRENT,                   match held silent,   silent silent silent,    silent silent silent,    true
          TWO_CURRENT,                   match lost lost,     match lost lost,         match silent silent,     false
          TWO_CURRENT,                   lost lost lost,      lost lost lost,          match match silent,      true
          NONE,                          lost lost lost,      lost lost lost,          silent silent silent,    true
          TWO_CURRENT_WITH_EQUAL_CLOCKS, match late silent,   match late silent,       match late silent,       false
          TWO_CURRENT_WITH_EQUAL_CLOCKS, match late match,    match late silent,       match late silent,       true
          ANY_TWO,                       match stale silent,  silent silent silent,    silent silent silent,    true
          ANY_TWO,                       match silent silent, match silent silent,     match silent silent,     false
          ANY_TWO,                       match stale silent,  match stale silent,      laterIndex stale silent, false
          NONE,                          silent silent silent, silent silent silent,   silent silent silent,    true
          NONE,                          match match match,   match match match,       match match laterIndex,  false
          """)
  void comparesTheIndexAndTheDigestOfEachReplica(
      WitnessRequirement requirement, String order, String risk, String reply, boolean expected) {
    deliverResponses(Role.ORDER, order);
    deliverResponses(Role.RISK, risk);
    deliverResponses(Role.REPLY, reply);
    advancePastResponseTimeout();

    assertThat(check.acceptsLog(requirement)).isEqualTo(expected);
  }

  @Test
  void reportsNoContradictionWhileTheLogGrows() {
    deliverResponses(Role.ORDER, "laterIndex laterIndex laterIndex");
    assertThat(check.acceptsLog(WitnessRequirement.NONE)).isFalse();
    advancePastResponseTimeout();

    context.getLog().appendNew(context.view().getNumber(), new Buffer(Long.BYTES), 0, Long.BYTES);

    assertThat(check.acceptsLog(WitnessRequirement.NONE)).isFalse();
    assertThat(check.isBlocking()).isFalse();
  }

  private void deliverResponses(Role stage, String responses) {
    long index = context.getLog().getLastIndex();
    long digest = group.history.getDigest(index);
    String[] responsesByReplica = responses.split(" ", -1);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      NodeId replica = NodeId.of(stage, replicaIndex);
      long nowMicros = context.environment().getClock().getEpochMicros();
      switch (responsesByReplica[replicaIndex]) {
        case "match" -> deliverResponse(replica, index, digest, 0, nowMicros);
        case "stale" -> deliverResponse(replica, index, digest, 1, nowMicros);
        case "late" -> deliverResponse(replica, index, digest, 0, nowMicros - 3_000_000);
        case "otherDigest" -> deliverResponse(replica, index, digest + 1, 0, nowMicros);
        case "laterIndex" -> deliverResponse(replica, index + 1, digest, 0, nowMicros);
        case "held" -> deliverSpeculativeResponse(replica, index, digest);
        case "lost" -> deliverSpeculativeResponse(replica, index + 1, digest);
        default -> assertThat(responsesByReplica[replicaIndex]).isEqualTo("silent");
      }
    }
  }

  /** The nonce is 0, as is that of a check that has sent no request. */
  private void deliverResponse(
      NodeId replica, long index, long digest, long staleToken, long epochMicros) {
    deliverMessage(replica, encodeResponse(index, digest, epochMicros).staleToken(staleToken));
  }

  /** The replica knows that the entry before {@code index} is committed. */
  private void deliverSpeculativeResponse(NodeId replica, long index, long digest) {
    long nowMicros = context.environment().getClock().getEpochMicros();
    deliverMessage(
        replica,
        encodeResponse(index - 1, group.history.getDigest(index - 1), nowMicros)
            .speculativeIndex(index)
            .speculativeDigest(digest));
  }

  private static WitnessResponseEncoder encodeResponse(long index, long digest, long epochMicros) {
    return new WitnessResponseEncoder()
        .wrap(new Buffer(WitnessResponseEncoder.BLOCK_LENGTH), 0)
        .logIndex(index)
        .logDigest(digest)
        .epochMicros(epochMicros);
  }

  private void deliverMessage(NodeId replica, WitnessResponseEncoder message) {
    check.onResponse(
        replica,
        new WitnessResponseDecoder()
            .wrap(
                message.buffer(),
                0,
                message.encodedLength(),
                WitnessResponseDecoder.SCHEMA_VERSION));
  }

  /** Takes small steps, because the protocol's clock does not count a pause of its process. */
  private void advancePastResponseTimeout() {
    long startNs = context.environment().getClock().getMonotonicNs();
    for (int elapsedMillis = 1; elapsedMillis <= 1000; elapsedMillis++) {
      context.clock().advanceTo(startNs + TimeUnit.MILLISECONDS.toNanos(elapsedMillis));
    }
  }
}
