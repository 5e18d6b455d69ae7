package dev.orderpipe.benchmarks.gateway;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.util.function.IntConsumer;

/** The baseline: the library's fastest API, without a front end. */
final class LibraryDriver implements Driver, Agent {
  private final SystemEnvironment environment = new SystemEnvironment();
  private final Request content = new Request();
  private final Gateway gateway;

  LibraryDriver(ClusterAccess access, IntConsumer listener) throws IOException {
    gateway =
        new Gateway(
            environment,
            access,
            GatewaySettings.DEFAULT,
            (tag, result) -> {
              if (result.getOutcome() == Outcome.ACCEPTED) {
                listener.accept((int) tag);
              }
            });
    while (!gateway.finishConnect()) {
      pollAnswers();
    }
  }

  @Override
  public void sendRequest(TestRequest request) {
    if (request.isCancel()) {
      content.setCancel(request.getAccount(), request.getId(), request.getOrderId());
    } else {
      content.setOrder(request.getAccount(), request.getId(), "ACME", Side.BUY, 10, Money.UNIT);
    }
    gateway.submit(content, request.index());
  }

  @Override
  public void pollAnswers() {
    environment.runCycle(this);
  }

  @Override
  public int doWork(long nowNs) {
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return 0;
  }

  @Override
  public void close() {
    try (environment) {
      gateway.close();
    }
  }
}
