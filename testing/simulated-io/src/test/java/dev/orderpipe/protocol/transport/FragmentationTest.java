package dev.orderpipe.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FragmentationTest {
  private static final NodeId SOURCE = NodeId.of(Role.ORDER, 0);
  private static final NodeId TARGET = NodeId.of(Role.RISK, 1);

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final TestEndpoint sender = new TestEndpoint(simulation, SOURCE);
  private final TestEndpoint receiver = new TestEndpoint(simulation, TARGET);

  @ParameterizedTest
  @ValueSource(ints = {1450, 2845, 12_000, 24_900})
  void splitsPacketIntoEqualDatagramsAndCountsItOnce(int length) {
    String body = createBody(length);

    List<byte[]> datagrams = sendBody(body);

    assertThat(datagrams.subList(0, datagrams.size() - 1))
        .isNotEmpty()
        .allMatch(data -> data.length == 1472);
    assertThat(receiveBodies(datagrams)).containsExactly(body);
    assertThat(receiver.transport.getReceivedCount(SOURCE)).isEqualTo(1);
  }

  @Test
  void deliversShuffledAndDuplicatedFragmentsOnce() {
    List<String> bodies = random.ints(400, 1500, 9000).mapToObj(this::createBody).toList();
    List<byte[]> datagrams = new ArrayList<>();
    bodies.forEach(body -> datagrams.addAll(sendBody(body)));
    datagrams.addAll(List.copyOf(datagrams));
    Collections.shuffle(datagrams, random);

    assertThat(receiveBodies(datagrams)).containsExactlyInAnyOrderElementsOf(bodies);
  }

  @Test
  void losesOnlyThePacketOfALostFragment() {
    for (int i = 0; i < 10; i++) {
      String body = createBody(5000);

      assertThat(receiveBodies(sendBody(createBody(5000)).subList(1, 4))).isEmpty();
      assertThat(receiveBodies(sendBody(body))).containsExactly(body);
    }
  }

  /** A link with segmentation offload drops all fragments of a packet together. */
  @Test
  void measuresOnePercentLossOfWholeLargePackets() {
    for (int i = 0; i < 1000; i++) {
      List<byte[]> datagrams = sendBody(createBody(20_000));
      if (i % 100 != 10) {
        receiveBodies(datagrams);
      }
      simulation.runFor(Duration.ofMillis(2));
    }

    assertThat(receiver.transport.getLostCount(SOURCE)).isEqualTo(10);
    assertThat(receiver.transport.getReceivedCount(SOURCE)).isEqualTo(990);
  }

  @Test
  void deliversNothingIfAnyByteOfAFragmentIsChangedOrCutOff() {
    for (int index = 0; index < 1472; index++) {
      List<byte[]> changed = sendBody(createBody(2000));
      changed.getFirst()[index] ^= (byte) 0x90;
      List<byte[]> truncated = new ArrayList<>(sendBody(createBody(2000)));
      truncated.set(0, Arrays.copyOf(truncated.getFirst(), index));

      assertThat(receiveBodies(changed)).isEmpty();
      assertThat(receiveBodies(truncated)).isEmpty();
    }
  }

  @Test
  void joinsNoFragmentsOfDifferentBoots() {
    byte[] firstOfOldBoot = sendBody(createBody(2000)).getFirst();
    String body = createBody(2000);
    TestEndpoint restarted = new TestEndpoint(simulation, SOURCE);
    TestEndpoint.appendText(restarted.transport.getOutbox(TARGET), MessageType.BATCH, body);
    List<byte[]> newBoot = restarted.flushDatagrams();

    assertThat(receiveBodies(List.of(firstOfOldBoot, newBoot.getLast()))).isEmpty();
    assertThat(receiveBodies(List.of(newBoot.getFirst()))).containsExactly(body);
    assertThat(Rejection.values()).allMatch(cause -> receiver.getRejectionCount(cause) == 0);
  }

  @Test
  void keepsRepairsInSeparateDatagrams() {
    Outbox outbox = sender.transport.getOutbox(TARGET);
    for (int i = 0; i < 6; i++) {
      outbox.avoidFragmentation(600);
      TestEndpoint.appendText(outbox, MessageType.BATCH, createBody(600));
    }

    assertThat(sender.flushDatagrams())
        .hasSize(3)
        .allMatch(data -> receiver.receive(data).size() == 2);
  }

  private String createBody(int length) {
    return new String(random.ints(length, ' ', '~').toArray(), 0, length);
  }

  private List<byte[]> sendBody(String body) {
    TestEndpoint.appendText(sender.transport.getOutbox(TARGET), MessageType.BATCH, body);
    return sender.flushDatagrams();
  }

  private List<String> receiveBodies(List<byte[]> datagrams) {
    return receiver.receive(datagrams).stream().map(TestEndpoint.Message::body).toList();
  }
}
