package dev.orderpipe.node;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.ServiceLoader;

/** Lets a test observe a node, inject faults into it, or add a version to it. */
public interface NodeHooks {
  NodeHooks NONE = new NodeHooks() {};

  /** Returns the hooks that the class path provides as a service, which only a test's does. */
  static NodeHooks loadInstalled() {
    return ServiceLoader.load(NodeHooks.class).findFirst().orElse(NONE);
  }

  default VersionRange getSupportedVersions() {
    return VersionRange.THIS_BUILD;
  }

  default MessageHandler decorateMessageHandler(MessageHandler handler) {
    return handler;
  }

  /** Called on a worker thread whenever a stage replica has loaded its state. */
  default StateMachine decorateStateMachine(StateMachine machine) {
    return machine;
  }

  /** Called on a worker thread, around the load of a snapshot. */
  default Stage loadStage(Stage.Loader loader, List<StoredFile> files) throws IOException {
    return loader.load(files);
  }

  default ApplyObserver getApplyObserver() {
    return ApplyObserver.NONE;
  }

  default LogListener decorateLogListener(LogListener listener) {
    return listener;
  }
}
