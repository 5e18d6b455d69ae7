package dev.orderpipe.consensus.member;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.RecoveryRequestDecoder;
import dev.orderpipe.consensus.codec.RecoveryResponseDecoder;
import dev.orderpipe.consensus.codec.RepairEndDecoder;
import dev.orderpipe.consensus.codec.RepairRequestDecoder;
import dev.orderpipe.consensus.codec.ReplicateDecoder;
import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;

/** Checks that a member's message can be decoded within its length. */
final class MessageValidator {
  private static final int PAYLOAD_OFFSET = ReplicateDecoder.BLOCK_LENGTH + Entry.HEADER_BYTES;

  private final Entry entry = new Entry();

  boolean isWellFormed(MessageType type, Buffer buffer, int offset, int length) {
    return switch (type) {
      case LOG_STATUS -> length >= StatusDecoder.BLOCK_LENGTH && hasKnownPhase(buffer, offset);
      case LOG_REPLICATE ->
          length >= PAYLOAD_OFFSET && length - PAYLOAD_OFFSET == getPayloadLength(buffer, offset);
      case LOG_REPAIR_REQUEST -> length >= RepairRequestDecoder.BLOCK_LENGTH;
      case LOG_REPAIR_END -> length >= RepairEndDecoder.BLOCK_LENGTH;
      case LOG_RECOVERY_REQUEST -> length >= RecoveryRequestDecoder.BLOCK_LENGTH;
      case LOG_RECOVERY_RESPONSE -> length >= RecoveryResponseDecoder.BLOCK_LENGTH;
      case WITNESS_RESPONSE -> length >= WitnessResponseDecoder.BLOCK_LENGTH;
      default -> false;
    };
  }

  private static boolean hasKnownPhase(Buffer buffer, int offset) {
    byte phase = buffer.getByte(offset + StatusDecoder.phaseEncodingOffset());
    return Byte.toUnsignedInt(phase) <= Phase.ACTIVE.value();
  }

  private int getPayloadLength(Buffer buffer, int offset) {
    return entry.wrap(buffer, offset + ReplicateDecoder.BLOCK_LENGTH).getPayloadLength();
  }
}
