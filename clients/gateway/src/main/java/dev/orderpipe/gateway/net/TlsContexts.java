package dev.orderpipe.gateway.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Collections;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Loads the server's TLS identity. */
public final class TlsContexts {
  private TlsContexts() {}

  /** Reads a PKCS #12 file that holds a private key and its certificate chain. */
  public static SSLContext readKeyStore(Path file, char[] password) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try {
      KeyStore keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(new ByteArrayInputStream(content), password);
      checkPrivateKey(keyStore);
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(keyStore, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException(
          "cannot use "
              + file
              + " as a PKCS #12 key store: "
              + Objects.requireNonNullElse(e.getMessage(), "wrong format"),
          e);
    }
  }

  private static void checkPrivateKey(KeyStore keyStore) throws GeneralSecurityException {
    for (String alias : Collections.list(keyStore.aliases())) {
      if (keyStore.isKeyEntry(alias)) {
        return;
      }
    }
    throw new GeneralSecurityException("it holds no private key");
  }
}
