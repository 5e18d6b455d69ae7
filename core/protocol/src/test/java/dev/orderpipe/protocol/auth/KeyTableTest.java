package dev.orderpipe.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.auth.KeyChange.Action;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private static final int OPERATOR = Principals.FIRST_NAMED_OPERATOR;
  private static final List<KeyChange> CHANGES =
      List.of(
          new KeyChange(Action.REVOKE, 7, 0, ""),
          new KeyChange(Action.ISSUE, 7, 1, ""),
          new KeyChange(Action.REVOKE, 8, 2, ""),
          new KeyChange(Action.REVOKE, Principals.OPERATOR, 0, ""),
          new KeyChange(Action.ISSUE, OPERATOR, 0, "alice"),
          new KeyChange(Action.REVOKE, OPERATOR, 0, "alice"),
          new KeyChange(Action.ISSUE, OPERATOR, 1, "bob"),
          KeyChange.forGeneration(Action.RETIRE, 1),
          KeyChange.forGeneration(Action.ACTIVATE, 2));

  @Property(tries = 100, seed = "1")
  void anyOrderOfTheChangesGivesOneTable(@ForAll long seed) {
    List<KeyChange> shuffled = new ArrayList<>(CHANGES);
    shuffled.addAll(CHANGES);
    Collections.shuffle(shuffled, new SplittableRandom(seed));

    assertThat(applyChanges(shuffled)).isEqualTo(applyChanges(CHANGES));
  }

  @Test
  void onlyTheNewestIssueIsValidAlsoAfterDecoding() {
    ByteBuffer bytes = ByteBuffer.allocate(KeyTable.MAX_ENCODED_BYTES);
    applyChanges(CHANGES).writeTo(bytes);
    KeyTable table = KeyTable.readFrom(bytes.flip());

    assertThat(table).isEqualTo(applyChanges(CHANGES));
    assertThat(List.of(table.isRevoked(7, 0), table.isRevoked(7, 1), table.isRevoked(8, 2)))
        .containsExactly(true, false, true);
    assertThat(table.getName(OPERATOR)).isEqualTo("bob");
  }

  @Test
  void aRestoreKeepsRevocationsButLeavesAnOperator() {
    KeyTable table = applyChanges(CHANGES).forNewNodeKey();

    assertThat(
            IntStream.of(Principals.OPERATOR, 7, 8)
                .filter(principal -> table.isRevoked(principal, 0)))
        .containsExactly(8);
    assertThat(table.getActiveGeneration()).isZero();
  }

  private static KeyTable applyChanges(List<KeyChange> changes) {
    return changes.stream().reduce(KeyTable.INITIAL, KeyTable::withChange, KeyTable::merge);
  }
}
