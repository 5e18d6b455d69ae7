# A callback stopped the whole client

**How it showed.** A dependent action joined a second request. Another thread's mass cancel then got no result and no
timeout, and `close()` hung. An action that left its thread interrupted closed the client without a message.

**Cause.** Futures completed on the polling thread, so application code ran on the thread that sends, receives and times out.

**Options.**

- Throw from `join` on the polling thread. That covers one way to block, and not a lock, a latch or a sleep.
- One callback thread. The polling thread survives, but the nested result queues behind the action that waits for it.
- Replace the callback thread whenever one action blocks. N blocking actions delay a later result by N times the threshold.
- A thread per future. Always independent, but gives up the order of the actions in the normal case too.
- Chosen: one callback thread, and a virtual thread for each future that has waited for 20 ms. `FutureCompleter` needs
  no locking between the two, because completing a future twice has no effect.

`submit` on a closed client also ran other callers' actions, and a `ResultHandler` could re-enter `doWork`. Now the
first completes only its own future, and the second throws.

**Cost.** One thread handoff per polling cycle, for `GatewayClient` only. `close` waits for the futures, but no longer for their actions.

**Tests.** The callback tests of `GatewayClientTest`, and `GatewayOutcomeTest.aHandlerThatPollsGetsAnErrorAndEveryResultOnce`.
