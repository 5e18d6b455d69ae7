package dev.orderpipe.node;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.StateMachine;

/** Lets a test observe a node or inject faults into it. */
public interface NodeHooks {
  NodeHooks NONE = new NodeHooks() {};

  /** Called on a worker thread whenever a stage replica has loaded its state. */
  default StateMachine decorateStateMachine(StateMachine machine) {
    return machine;
  }

  default ApplyObserver getApplyObserver() {
    return ApplyObserver.NONE;
  }

  default LogListener decorateLogListener(LogListener listener) {
    return listener;
  }
}
