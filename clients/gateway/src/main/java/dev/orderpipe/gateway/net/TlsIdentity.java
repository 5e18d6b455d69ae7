package dev.orderpipe.gateway.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's private key and certificate chain, from a PKCS #12 file that may change. */
public final class TlsIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(TlsIdentity.class);

  private final Path keyStoreFile;
  private final @Nullable Path passwordFile;
  private volatile SSLContext context;

  // What was read last, even if it was invalid.
  private byte[] content;
  private String password;
  private @Nullable String lastError;

  /** {@code passwordFile} is null if the password is empty. */
  public TlsIdentity(Path keyStoreFile, @Nullable Path passwordFile) throws IOException {
    this.keyStoreFile = keyStoreFile;
    this.passwordFile = passwordFile;
    content = Files.readAllBytes(keyStoreFile);
    password = readPassword(passwordFile);
    context = createContext(keyStoreFile, content, password);
  }

  /** Returns the engine for a new connection. Thread-safe. */
  public SSLEngine createEngine() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    return engine;
  }

  /** Blocking. If the files have changed and are valid, later connections use them. */
  public void reloadIfChanged() {
    try {
      byte[] newContent = Files.readAllBytes(keyStoreFile);
      String newPassword = readPassword(passwordFile);
      if (!Arrays.equals(newContent, content) || !newPassword.equals(password)) {
        content = newContent;
        password = newPassword;
        context = createContext(keyStoreFile, content, password);
        lastError = null;
        LOG.info("loaded the changed TLS certificate of {}", keyStoreFile);
      }
    } catch (IOException e) {
      if (!e.toString().equals(lastError)) {
        lastError = e.toString();
        LOG.warn("keeping the previous TLS certificate: {}", lastError);
      }
    }
  }

  private static String readPassword(@Nullable Path file) throws IOException {
    return file == null ? "" : Files.readString(file).strip();
  }

  private static SSLContext createContext(Path file, byte[] content, String password)
      throws IOException {
    try {
      KeyStore keyStore = KeyStore.getInstance("PKCS12");
      keyStore.load(new ByteArrayInputStream(content), password.toCharArray());
      checkPrivateKey(keyStore);
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(keyStore, password.toCharArray());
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
