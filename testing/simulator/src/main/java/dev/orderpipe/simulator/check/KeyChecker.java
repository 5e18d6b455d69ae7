package dev.orderpipe.simulator.check;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import java.util.HashMap;
import java.util.Map;

/** Checks that the log has no record of a holder between its revocation and its next key. */
public final class KeyChecker {
  private final RecordValidator validator = new RecordValidator();
  private final Map<Integer, Long> revocationSequences = new HashMap<>();

  private KeyTable table = KeyTable.INITIAL;

  /** Returns the sequence number at which {@code principal} last lost a valid key. */
  public long getRevocationSequence(int principal) {
    return requireNonNull(revocationSequences.get(principal), "no revocation is logged");
  }

  void addRecord(BatchReader record) {
    int principal = Sessions.getPrincipal(record.getSessionId());
    if (record.getSessionId() != Sessions.SEQUENCER && table.isRevoked(principal)) {
      throw new CheckFailure(
          KeyChecker.class,
          "record %d is from %s, whose key is revoked"
              .formatted(record.getSequence(), Principals.describePrincipal(principal)));
    }
    if (!record.isLegacy()
        && record.getRecordType() == RecordType.CHANGE_KEYS
        && validator.validate(record) == Reason.OK) {
      KeyChange change = KeyChangeCodec.decodeChange(record);
      if (change.action() == KeyChange.Action.REVOKE && !table.isRevoked(change.principal())) {
        revocationSequences.put(change.principal(), record.getSequence());
      }
      table = table.withChange(change);
    }
  }
}
