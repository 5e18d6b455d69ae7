package dev.orderpipe.sequencer.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.RecordType;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class OperatorNamesTest {
  private static final int ALICE = Principals.FIRST_NAMED_OPERATOR;
  private static final KeyChange CHANGE = new KeyChange(KeyChange.Action.ISSUE, ALICE, 0, "alice");
  private static final KeyTable KEYS = KeyTable.INITIAL.withChange(CHANGE);

  private final OperatorNames names = new OperatorNames();

  @Test
  void replacesOrMarksTheClaimedName() {
    assertRewrite(KEYS, ALICE, "bob", "alice");
    assertRewrite(KEYS, Principals.OPERATOR, "alice", "shared:alice");
    assertRewrite(KEYS, Principals.OPERATOR, "\u00e9".repeat(32), "shared:" + "\u00e9".repeat(28));
    assertRewrite(KeyTable.INITIAL, Principals.OPERATOR, "bob", "bob");
  }

  @Test
  void emptiesACommandWithoutSpaceForTheName() {
    byte[] record = encodeCommand("", "c".repeat(240));

    assertThat(rewriteRecord(KEYS, ALICE, record)).hasSize(BatchLayout.RECORD_HEADER_BYTES);
  }

  @Test
  void rejectsATruncatedRecord() {
    byte[] record = encodeCommand("bob", "cause");

    assertThat(names.rewriteRecords(KEYS, ALICE, new Buffer(record), 0, record.length - 1))
        .isFalse();
  }

  private void assertRewrite(KeyTable keys, int principal, String claimed, String expected) {
    assertThat(rewriteRecord(keys, principal, encodeCommand(claimed, "cause")))
        .isEqualTo(encodeCommand(expected, "cause"));
  }

  private byte[] rewriteRecord(KeyTable keys, int principal, byte[] record) {
    assertThat(names.rewriteRecords(keys, principal, new Buffer(record), 0, record.length))
        .isTrue();
    return Arrays.copyOf(names.getRecords().byteArray(), names.getLength());
  }

  private static byte[] encodeCommand(String operator, String cause) {
    Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
    int bodyLength =
        KeyChangeCodec.encodeChange(
            CHANGE, operator, cause, record, BatchLayout.RECORD_HEADER_BYTES);
    int length =
        BatchLayout.putRecordHeader(record, 0, RecordType.CHANGE_KEYS.getCode(), bodyLength);
    return Arrays.copyOf(record.byteArray(), length);
  }
}
