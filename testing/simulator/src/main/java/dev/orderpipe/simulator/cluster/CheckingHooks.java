package dev.orderpipe.simulator.cluster;

import dev.orderpipe.chaos.fault.WrongDecisionMachine;
import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.simulator.check.LogChecker;
import dev.orderpipe.simulator.check.ReplicaObserver;

/** Connects a node to its checkers and to the injection of wrong decisions. */
record CheckingHooks(NodeId node, LogChecker log, ReplicaObserver observer) implements NodeHooks {
  @Override
  public StateMachine decorateStateMachine(StateMachine machine) {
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
