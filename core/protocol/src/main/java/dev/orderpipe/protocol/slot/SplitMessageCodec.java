package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import dev.orderpipe.protocol.slot.SplitMessage.ChildStatus;
import dev.orderpipe.protocol.slot.SplitMessage.ParentStatus;
import dev.orderpipe.protocol.slot.SplitMessage.SplitAction;
import dev.orderpipe.protocol.slot.SplitMessage.SplitCommand;
import dev.orderpipe.protocol.slot.SplitMessage.SplitRequest;
import dev.orderpipe.protocol.slot.SplitMessage.SplitStatus;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link SplitMessage} and its type byte and fields. */
final class SplitMessageCodec {
  private static final byte REQUEST = 40;
  private static final byte UPDATE = 41;
  private static final byte COMMAND = 42;
  private static final byte STATUS = 43;
  private static final byte CHILD_STATUS = 44;
  private static final byte PARENT_STATUS = 45;

  private static final List<SplitAction> ACTIONS = List.of(SplitAction.values());
  private static final List<AttemptState> STATES = List.of(AttemptState.values());

  private SplitMessageCodec() {}

  static void writeMessage(SplitMessage message, ByteBuffer output) {
    switch (message) {
      case SplitRequest(int child) -> output.put(REQUEST).putChar((char) child);
      case SplitUpdate(Split split, Site childSite) -> {
        output.put(UPDATE).putChar((char) split.parent()).putChar((char) split.child());
        childSite.writeTo(output.putLong(split.boundaryHash()).putLong(split.forkSequence()));
      }
      case SplitCommand command -> {
        output.put(COMMAND).putLong(command.siteId()).putLong(command.expectedVersion());
        command.plan().writeTo(output.put((byte) ACTIONS.indexOf(command.action())));
      }
      case SplitStatus status -> {
        output.put(STATUS).putLong(status.siteId()).put(Flags.encode(status.leader()));
        output.put(Flags.encode(status.deciding())).putLong(status.version());
        status.reserved().writeTo(output.putChar((char) status.mapVersion()));
        status.pending().writeTo(output);
        output.putLong(status.lastAttempt()).putLong(status.queriedAttempt());
        output.put((byte) STATES.indexOf(status.state())).put((byte) status.followingSites());
        output.putChar((char) status.supervisorPort());
      }
      case ChildStatus status -> {
        output.put(CHILD_STATUS).putLong(status.siteId()).putLong(status.attempt());
        output.putChar((char) status.child()).put(Flags.encode(status.available()));
        output.put((byte) status.maxVersion()).putLong(status.commitIndex());
        output.putLong(status.appliedIndex());
      }
      case ParentStatus status -> {
        status.parentSite().writeTo(output.put(PARENT_STATUS));
        output.put((byte) status.replicaIndex()).putLong(status.lastSequence());
      }
    }
  }

  /** Returns null if {@code type} is not that of a split message, or a field is out of range. */
  static @Nullable SplitMessage readFields(byte type, ByteBuffer input) {
    try {
      return decodeFields(type, input);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static @Nullable SplitMessage decodeFields(byte type, ByteBuffer input) {
    return switch (type) {
      case REQUEST -> new SplitRequest(input.getChar());
      case UPDATE ->
          new SplitUpdate(
              new Split(input.getChar(), input.getChar(), input.getLong(), input.getLong()),
              Site.readFrom(input));
      case COMMAND ->
          new SplitCommand(
              input.getLong(),
              input.getLong(),
              ACTIONS.get(input.get()),
              SplitPlan.readFrom(input));
      case STATUS ->
          new SplitStatus(
              input.getLong(),
              input.get() != 0,
              input.get() != 0,
              input.getLong(),
              input.getChar(),
              SplitPlan.readFrom(input),
              SplitPlan.readFrom(input),
              input.getLong(),
              input.getLong(),
              STATES.get(input.get()),
              input.get(),
              input.getChar());
      case CHILD_STATUS ->
          new ChildStatus(
              input.getLong(),
              input.getLong(),
              input.getChar(),
              input.get() != 0,
              Byte.toUnsignedInt(input.get()),
              input.getLong(),
              input.getLong());
      case PARENT_STATUS ->
          new ParentStatus(
              Site.readFrom(input),
              Objects.checkIndex(input.get(), NodeId.GROUP_SIZE),
              input.getLong());
      default -> null;
    };
  }
}
