package dev.orderpipe.chaos.fault;

import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.replica.stage.StateMachine;

/** Makes a stage replica compute wrong results as {@link FaultSwitches} directs. */
public record FaultHooks(Role role, FaultSwitches switches) implements NodeHooks {
  @Override
  public StateMachine decorateStateMachine(StateMachine machine) {
    return new WrongDecisionMachine(machine, role, _ -> switches.consumeWrongDecision());
  }
}
