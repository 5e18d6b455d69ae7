package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;
import dev.orderpipe.protocol.witness.WitnessResponseEncoder;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The responses that let a quorum with a restarted member use its log. */
class WitnessCheckTest extends GroupScenario {
  private MemberContext context;
  private WitnessCheck check;

  @BeforeEach
  void reopenLog() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
    group.commitEntries(3);
    group.awaitConvergence();
    second.crash();
    SimulatedProcess process = group.simulation.createProcess(second.name);
    context =
        MemberContext.create(
            second.slot,
            group.settings,
            process,
            group.createTransport(process, second.slot),
            new LogStore(process, group.settings.store(), second.dataDisk, second.proofDisk));
    check = new WitnessCheck(context);
    check.requireWitnesses();
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          ORDER,              RISK,                    REPLY,                   ACCEPTED
          match match silent, match silent match,      silent match match,      true
          match match match,  match silent silent,     match match match,       false
          match match match,  match match match,       match match otherDigest, true
          match match match,  match match otherDigest, match match otherDigest, false
          match match match,  match match laterIndex,  match match laterIndex,  false
          """)
  void comparesTheIndexAndTheDigestOfEachReplica(
      String order, String risk, String reply, boolean expected) {
    deliverResponses(Role.ORDER, order);
    deliverResponses(Role.RISK, risk);
    deliverResponses(Role.REPLY, reply);
    advancePastResponseTimeout();

    assertThat(check.acceptsLog(/* needsRestartedMember= */ true)).isEqualTo(expected);
  }

  @Test
  void reportsNoContradictionWhileTheLogGrows() {
    deliverResponses(Role.ORDER, "laterIndex laterIndex laterIndex");
    assertThat(check.acceptsLog(/* needsRestartedMember= */ false)).isFalse();
    advancePastResponseTimeout();

    context.getLog().appendNew(context.view().getNumber(), new Buffer(Long.BYTES), 0, Long.BYTES);

    assertThat(check.acceptsLog(/* needsRestartedMember= */ false)).isFalse();
    assertThat(check.isBlocking()).isFalse();
  }

  private void deliverResponses(Role stage, String responses) {
    long index = context.getLog().getLastIndex();
    long digest = group.history.getDigest(index);
    String[] responsesBySlot = responses.split(" ", -1);
    for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
      NodeId replica = NodeId.of(stage, slot);
      switch (responsesBySlot[slot]) {
        case "match" -> deliverResponse(replica, index, digest);
        case "otherDigest" -> deliverResponse(replica, index, digest + 1);
        case "laterIndex" -> deliverResponse(replica, index + 1, digest);
        default -> assertThat(responsesBySlot[slot]).isEqualTo("silent");
      }
    }
  }

  /** The nonce is 0, as is that of a check that has sent no request. */
  private void deliverResponse(NodeId replica, long index, long digest) {
    int length = WitnessResponseEncoder.BLOCK_LENGTH;
    Buffer buffer = new Buffer(length);
    new WitnessResponseEncoder().wrap(buffer, 0).nonce(0).logIndex(index).logDigest(digest);
    check.onResponse(
        replica,
        /* bootId= */ 1,
        new WitnessResponseDecoder()
            .wrap(buffer, 0, length, WitnessResponseDecoder.SCHEMA_VERSION));
  }

  /** Takes small steps, because the protocol's clock does not count a pause of its process. */
  private void advancePastResponseTimeout() {
    long startNs = context.environment().getClock().getMonotonicNs();
    for (int elapsedMillis = 1; elapsedMillis <= 1000; elapsedMillis++) {
      context.clock().advanceTo(startNs + TimeUnit.MILLISECONDS.toNanos(elapsedMillis));
    }
  }
}
