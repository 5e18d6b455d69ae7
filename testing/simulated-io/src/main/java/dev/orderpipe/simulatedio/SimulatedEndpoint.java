package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.Transport;

/** A simulated process with its transport. */
public record SimulatedEndpoint(SimulatedProcess process, Transport transport) {
  /** Starts the process. Each cycle polls the transport, runs {@code agent} and flushes. */
  public void startPolling(MessageHandler handler, Agent agent) {
    process.start(
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            int workCount = transport.poll(handler) + agent.doWork(nowNs);
            transport.flush();
            return workCount;
          }

          @Override
          public long getNextDeadlineNs() {
            return agent.getNextDeadlineNs();
          }
        });
  }
}
