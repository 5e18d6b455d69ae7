package dev.orderpipe.gateway.fix.store;

import static dev.orderpipe.gateway.fix.store.SessionStore.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.gateway.events.Allocator;
import dev.orderpipe.gateway.events.EventRing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionStoreTest {
  private static final int MAX_BYTES = 4 * CHUNK_BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(MAX_BYTES);

  /** The disk is full at times, so the ring also wraps early, and grows on a later pass. */
  @ParameterizedTest
  @CsvSource({"1, 300, 0", "2, 300, 95", "3, 20000, 50", "4, 45000, 99", "5, 45000, 0"})
  void keepsTheLatestMessagesThroughWrapsAndReloads(int seed, int maxLength, int failurePercent) {
    SplittableRandom random = new SplittableRandom(seed);
    ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES);
    Allocator allocator = (_, _) -> random.nextInt(100) >= failurePercent;
    SessionStore store = new SessionStore(bytes, allocator, 0, seed);
    SessionStore.Cursor reader = new SessionStore.Cursor();
    store.seekEnd(reader);
    List<ByteBuffer> messages = new ArrayList<>();
    for (int count = 0; count < 3000; count++) {
      byte[] message = new byte[1 + random.nextInt(maxLength)];
      random.nextBytes(message);
      messages.add(ByteBuffer.wrap(message));
      store.appendMessage(messages.getLast());
      if (random.nextInt(20) == 0) {
        store = new SessionStore(bytes, allocator, 0, seed);
        store.seekFirst(reader);
      }
      while (store.hasMessage(reader) && random.nextInt(8) != 0) {
        ByteBuffer expected = messages.get((int) reader.getNumber() - 1);
        assertThat(store.readMessage(reader, buffer)).isEqualTo(expected);
      }
      assertThat(store.getNextNumber()).isEqualTo(messages.size() + 1);
    }

    int storedBytes =
        messages.stream().skip(store.getFirstNumber() - 1).mapToInt(each -> each.limit() + 4).sum();
    assertThat(storedBytes)
        .isBetween(failurePercent == 0 ? MAX_BYTES - 3 * maxLength : 0, MAX_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"true, other-boot, true", "false, boot, true", "false, other-boot, false"})
  void discardsTheMessagesOnlyAfterACrashOfTheMachine(
      boolean isSynced, String nextBootId, boolean keepsMessages, @TempDir Path directory)
      throws IOException {
    String stateWhileRunning;
    try (StoreDirectory stores =
        new StoreDirectory(directory, MAX_BYTES, EventRing.MIN_BYTES, "boot")) {
      SessionStore store = stores.openStore("desk");
      store.appendMessage(ByteBuffer.allocate(2 * CHUNK_BYTES));
      store.setNextInboundNumber(7);
      stateWhileRunning = Files.readString(directory.resolve("state"));
    }
    if (!isSynced) {
      Files.writeString(directory.resolve("state"), stateWhileRunning);
    }

    try (StoreDirectory stores =
        new StoreDirectory(directory, CHUNK_BYTES, EventRing.MIN_BYTES, nextBootId)) {
      SessionStore store = stores.openStore("desk");
      assertThat(store.getNextInboundNumber()).isEqualTo(7);
      assertThat(store.getFirstNumber() == 1).isEqualTo(keepsMessages);
      assertThat(store.getNextNumber()).isEqualTo(keepsMessages ? 2 : 2 + (1 << 24));
    }
  }

  @Test
  void refusesAMalformedStateFile(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("state"), "x");
    try (StoreDirectory stores = new StoreDirectory(directory, MAX_BYTES, EventRing.MIN_BYTES)) {
      assertThatThrownBy(() -> stores.openStore("desk")).hasMessageContaining("is malformed");
    }
  }
}
