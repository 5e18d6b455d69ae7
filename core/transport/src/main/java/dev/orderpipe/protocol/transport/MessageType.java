package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import org.jspecify.annotations.Nullable;

/**
 * Every message of a datagram, with its code on the wire and who may send it. The transport sends
 * only these types, and delivers a message only if its sender is permitted.
 */
public enum MessageType {
  SESSION_PROBE(1, Origin.CLIENT),
  OPEN_SESSION(2, Origin.CLIENT),
  CLOSE_SESSION(3, Origin.CLIENT),
  REQUESTS(4, Origin.CLIENT),
  REPLY_NAK(5, Origin.CLIENT),
  SESSION_STATUS(10, Origin.SEQUENCER),
  REPLIES(11, Origin.REPLY_REPLICA),
  REPLY_PROGRESS(12, Origin.REPLY_REPLICA),

  REPLICA_REPORT(20, Origin.REPLICA),
  CLUSTER_STATE(21, Origin.SEQUENCER),
  SEQUENCER_REPORT(22, Origin.SEQUENCER),
  RELAYED(23, Origin.SEQUENCER),
  DECISION_REQUEST(26, Origin.SEQUENCER),
  DECISIONS(27, Origin.REPLY_REPLICA),
  CONGESTION(28, Origin.SEQUENCER),
  LOSS_PROBE(29, Origin.NODE),

  BATCH(30, Origin.NODE),
  MARKS(31, Origin.NODE),
  NAK(32, Origin.REPLICA),
  REPAIR_END(33, Origin.NODE),
  MARKS_REQUEST(34, Origin.REPLICA),
  SUBSCRIBE(35, Origin.REPLICA),
  COMMIT(36, Origin.SEQUENCER),

  LOG_STATUS(40, Origin.LOG_MEMBER),
  LOG_REPLICATE(41, Origin.LOG_MEMBER),
  LOG_REPAIR_REQUEST(42, Origin.LOG_MEMBER),
  LOG_REPAIR_END(43, Origin.LOG_MEMBER),
  LOG_RECOVERY_REQUEST(44, Origin.LOG_MEMBER),
  LOG_RECOVERY_RESPONSE(45, Origin.LOG_MEMBER),
  WITNESS_REQUEST(47, Origin.LOG_MEMBER),
  WITNESS_RESPONSE(48, Origin.REPLICA),

  READ_OVERRUN(70, Origin.REPLICA),
  PREFETCH_REQUESTS(71, Origin.SEQUENCER),
  PREFETCH_DONE(72, Origin.REPLICA),
  /** Order replica to reply replica: the sequence numbers of decisions that it will need. */
  PREFETCH_DECISIONS(73, Origin.REPLICA),

  STATUS_REQUEST(80, Origin.OPERATOR),
  STATUS_RESPONSE(85, Origin.NODE),
  METRIC(86, Origin.NODE),
  LONG_CYCLE(87, Origin.NODE),
  ADDRESS_CHALLENGE(95, Origin.NODE),
  ADDRESS_PROOF(96, Origin.CLIENT),
  GATEWAY_SELECTOR(97, Origin.ANY),

  /** A Zstandard frame of the packet's framed messages. */
  COMPRESSED(99, Origin.NODE);

  /** The authenticated senders of a type. */
  public enum Origin {
    ANY,
    /** A gateway or an operator. */
    CLIENT,
    OPERATOR,
    NODE,
    SEQUENCER,
    /** A sequencer, as a member of the replicated log. */
    LOG_MEMBER,
    /** A replica of any stage. */
    REPLICA,
    REPLY_REPLICA
  }

  private static final @Nullable MessageType[] BY_CODE = new MessageType[1 << Byte.SIZE];

  static {
    for (MessageType type : values()) {
      Invariants.check(BY_CODE[type.code] == null, "message codes are unique");
      BY_CODE[type.code] = type;
    }
  }

  private final short code;
  private final Origin origin;

  MessageType(int code, Origin origin) {
    this.code = (short) code;
    this.origin = origin;
  }

  /** Returns the type with the unsigned byte {@code code}, or null if there is none. */
  public static @Nullable MessageType fromCode(int code) {
    return BY_CODE[code];
  }

  public short getCode() {
    return code;
  }

  public Origin getOrigin() {
    return origin;
  }

  boolean permitsSender(Sender sender) {
    NodeId node = sender.getNode();
    return switch (origin) {
      case ANY -> true;
      case CLIENT -> node == null;
      case OPERATOR -> Principals.isOperator(sender.getPrincipal());
      case NODE -> node != null;
      case SEQUENCER, LOG_MEMBER -> node != null && node.role() == Role.SEQUENCER;
      case REPLICA -> node != null && node.role() != Role.SEQUENCER;
      case REPLY_REPLICA -> node != null && node.role() == Role.REPLY;
    };
  }
}
