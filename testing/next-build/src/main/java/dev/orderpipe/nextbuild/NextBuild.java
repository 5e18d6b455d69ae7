package dev.orderpipe.nextbuild;

import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Makes a node a build that also supports version 2; see {@link NextVersionMachine}. Its messages
 * of a fixed length have one more field in that version. A real process loads it as a service.
 */
public final class NextBuild implements NodeHooks {
  public static final int VERSION = 2;

  private static final int ADDED_FIELD_BYTES = Long.BYTES;

  private static final Set<MessageType> FIXED_LENGTH_TYPES =
      EnumSet.of(
          MessageType.REPLICA_REPORT,
          MessageType.CLUSTER_STATE,
          MessageType.SEQUENCER_REPORT,
          MessageType.DECISION_REQUEST,
          MessageType.LOG_STATUS,
          MessageType.LOG_REPAIR_REQUEST,
          MessageType.LOG_REPAIR_END,
          MessageType.LOG_RECOVERY_REQUEST,
          MessageType.LOG_RECOVERY_RESPONSE,
          MessageType.WITNESS_REQUEST,
          MessageType.WITNESS_RESPONSE,
          MessageType.READ_OVERRUN,
          MessageType.PREFETCH_DONE);

  @Override
  public VersionRange getSupportedVersions() {
    return new VersionRange(VersionRange.THIS_BUILD.min(), VERSION);
  }

  @Override
  public Stage loadStage(Stage.Loader loader, List<StoredFile> files) throws IOException {
    return NextVersionMachine.loadStage(loader, files);
  }

  /** Appends the field on arrival, so that the handlers of version 1 get the longer message. */
  @Override
  public MessageHandler decorateMessageHandler(MessageHandler handler) {
    Buffer longer = new Buffer(1024);
    return (sender, type, buffer, offset, length) -> {
      if (sender.getVersion() == VERSION && FIXED_LENGTH_TYPES.contains(type)) {
        longer.putBytes(0, buffer, offset, length);
        Arrays.fill(longer.byteArray(), length, length + ADDED_FIELD_BYTES, (byte) -1);
        handler.onMessage(sender, type, longer, 0, length + ADDED_FIELD_BYTES);
      } else {
        handler.onMessage(sender, type, buffer, offset, length);
      }
    };
  }
}
