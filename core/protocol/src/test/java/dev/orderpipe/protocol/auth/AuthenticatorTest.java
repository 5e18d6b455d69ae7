package dev.orderpipe.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.JdkSha256;
import java.util.Arrays;
import java.util.SplittableRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AuthenticatorTest {
  @Property(tries = 200, seed = "1")
  void tagEqualsTruncatedJdkHmac(@ForAll byte[] message, @ForAll long keySeed) throws Exception {
    Key key = Key.generate(new SplittableRandom(keySeed));
    Mac reference = Mac.getInstance("HmacSHA256");
    reference.init(new SecretKeySpec(key.deriveKey("test").toBytes(), "HmacSHA256"));
    byte[] signed = Arrays.copyOf(message, message.length + Authenticator.TAG_BYTES);
    Authenticator authenticator = new Authenticator(new JdkSha256(), key, "test");

    authenticator.sign(signed, 0, message.length);

    assertThat(signed).endsWith(Arrays.copyOf(reference.doFinal(message), Authenticator.TAG_BYTES));
    assertThat(authenticator.verify(signed, 0, message.length)).isTrue();
    assertThat(new Authenticator(new JdkSha256(), key, "other").verify(signed, 0, message.length))
        .isFalse();
  }
}
