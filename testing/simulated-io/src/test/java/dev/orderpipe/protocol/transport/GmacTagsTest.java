package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.GmacAuthenticator;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.TagAlgorithm;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GmacTagsTest {
  private static final NodeId TARGET = NodeId.of(Role.RISK, 0);
  private static final Message BATCH = new Message("order-1", MessageType.BATCH, "b".repeat(1100));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyUnmodifiedDatagramFromOpenSsl(boolean verifiesWithJdk) throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      assumeTrue(new GmacAuthenticator(environment).canSign());
      TestEndpoint sender = new TestEndpoint(environment, NodeId.of(Role.ORDER, 0));
      TestEndpoint receiver =
          verifiesWithJdk
              ? new TestEndpoint(new Simulation(1), TARGET)
              : new TestEndpoint(environment, TARGET);
      appendText(sender.transport.getOutbox(TARGET), BATCH.type(), BATCH.body());
      byte[] datagram = sender.flushDatagrams().getFirst();

      for (int i = 0; i < datagram.length; i++) {
        byte[] corrupt = datagram.clone();
        corrupt[i] ^= 1;
        assertThat(receiver.receive(corrupt)).isEmpty();
      }

      assertThat((short) datagram[EnvelopeDecoder.tagAlgorithmEncodingOffset()])
          .isEqualTo(TagAlgorithm.GMAC.value());
      assertThat(receiver.receive(datagram)).containsExactly(BATCH);
    }
  }
}
