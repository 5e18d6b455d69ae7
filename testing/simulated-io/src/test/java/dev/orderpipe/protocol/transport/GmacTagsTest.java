package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.appendText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.GmacAuthenticator;
import dev.orderpipe.protocol.transport.TestEndpoint.Message;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.TagAlgorithm;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GmacTagsTest {
  private static final NodeId TARGET = NodeId.of(Role.RISK, 0);
  private static final Message BATCH = new Message("order-1", MessageType.BATCH, "b".repeat(1100));

  /** Under one nonce, the XOR of three plain GMAC tags is the tag of the XOR of their messages. */
  @Test
  void repeatedNoncePermitsNoForgery() throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      GmacAuthenticator authenticator =
          new GmacAuthenticator(
              environment.createNativeGmac(), environment.createSha256(), TestEndpoint.NODE_KEY);
      assumeTrue(authenticator.canSign());
      byte[] key = TestEndpoint.NODE_KEY.toBytes();
      byte[] nonce = new byte[Gmac.NONCE_BYTES];
      int length = 64;
      byte[] forged = new byte[length + Gmac.TAG_BYTES];
      for (int i = 0; i < 3; i++) {
        byte[] captured = new byte[forged.length];
        captured[i] = 1;
        authenticator.sign(key, nonce, captured, 0, length);
        assertThat(authenticator.verify(key, nonce, captured, 0, length)).isTrue();
        for (int offset = 0; offset < forged.length; offset++) {
          forged[offset] ^= captured[offset];
        }
      }

      assertThat(authenticator.verify(key, nonce, forged, 0, length)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyUnmodifiedDatagramFromOpenSsl(boolean verifiesWithJdk) throws IOException {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      assumeTrue(
          new GmacAuthenticator(
                  environment.createNativeGmac(), environment.createSha256(), TestEndpoint.NODE_KEY)
              .canSign());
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
