package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.simulatedio.Simulation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicateFilterTest {
  private static final NodeId TARGET = NodeId.of(Role.RISK, 0);
  private static final Message BATCH = new Message("order-1", MessageType.BATCH, "b".repeat(600));
  private static final Message MARKS = new Message("order-1", MessageType.MARKS, "marks");

  private final Simulation simulation = new Simulation(1);
  private final TestEndpoint sender = new TestEndpoint(simulation, NodeId.of(Role.ORDER, 0));
  private final TestEndpoint receiver = new TestEndpoint(simulation, TARGET);

  @Test
  void skipsMarkedMessagesOnlyIfAllAreDuplicates() {
    assertThat(receiver.receive(createDatagram(BATCH))).containsExactly(BATCH, MARKS);
    receiver.transport.setDuplicateFilter((type, _, _, _) -> type == BATCH.type());
    assertThat(receiver.receive(createDatagram(BATCH, BATCH))).containsExactly(MARKS);
    assertThat(receiver.receive(createDatagram(MARKS, BATCH))).containsExactly(MARKS, BATCH, MARKS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverDeliversModifiedBytes(boolean isDuplicate) {
    receiver.transport.setDuplicateFilter((_, _, _, _) -> isDuplicate);
    int bitCount = createDatagram(BATCH).length * Byte.SIZE;
    Set<Message> delivered = new HashSet<>();
    for (int bit = 0; bit < bitCount; bit++) {
      byte[] datagram = createDatagram(BATCH);
      datagram[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      delivered.addAll(receiver.receive(datagram));
    }
    assertThat(delivered).isEqualTo(isDuplicate ? Set.of(MARKS) : Set.of());
  }

  private byte[] createDatagram(Message... skippableMessages) {
    Outbox outbox = sender.transport.getOutbox(TARGET);
    for (Message message : skippableMessages) {
      appendText(outbox, message.type(), message.body());
    }
    outbox.markSkippable();
    appendText(outbox, MARKS.type(), MARKS.body());
    return sender.flushDatagrams().getFirst();
  }
}
