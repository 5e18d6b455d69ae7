package dev.orderpipe.simulator.cluster;

import dev.orderpipe.chaos.fault.WrongDecisionMachine;
import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.simulator.check.LogChecker;
import dev.orderpipe.simulator.check.ReplicaObserver;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;

/**
 * Connects a node to its checkers and to the injection of wrong decisions. {@code build} may add a
 * version.
 */
record CheckingHooks(NodeId node, LogChecker log, ReplicaObserver observer, NodeHooks build)
    implements NodeHooks {
  CheckingHooks withBuild(NodeHooks newBuild) {
    return new CheckingHooks(node, log, observer, newBuild);
  }

  @Override
  public VersionRange getSupportedVersions() {
    return build.getSupportedVersions();
  }

  @Override
  public MessageHandler decorateMessageHandler(MessageHandler handler) {
    return build.decorateMessageHandler(handler);
  }

  @Override
  public Stage loadStage(Stage.Loader loader, List<StoredFile> files) throws IOException {
    return build.loadStage(loader, files);
  }

  @Override
  public StateMachine decorateStateMachine(StateMachine machine) {
    observer.setInvariantCheck(
        machine instanceof RiskStateMachine risk ? risk::checkInvariants : () -> {});
    return new WrongDecisionMachine(machine, node.role(), observer::pollWrongDecision);
  }

  @Override
  public ApplyObserver getApplyObserver() {
    return observer;
  }

  @Override
  public LogListener decorateLogListener(LogListener listener) {
    return log.observeMember(node, listener);
  }
}
