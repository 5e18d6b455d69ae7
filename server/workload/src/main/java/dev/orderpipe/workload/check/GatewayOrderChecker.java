package dev.orderpipe.workload.check;

import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayList;
import java.util.List;

/** Checks that each partition applies a gateway's requests in the order sent. */
final class GatewayOrderChecker {
  private final int firstGatewayId;
  private final int gatewayCount;

  /** By partition and gateway. */
  private final List<long[]> lastSequences = new ArrayList<>();

  GatewayOrderChecker(Range gateways) {
    firstGatewayId = gateways.first();
    gatewayCount = gateways.getCount();
  }

  void addPartition() {
    lastSequences.add(new long[gatewayCount]);
  }

  /** Takes the decisions in the order of their request numbers, which is the order sent. */
  void checkDecision(int partition, GeneratedRequest request, Answer answer) {
    int gatewayIndex = request.getGatewayId() - firstGatewayId;
    if (answer.isDuplicate() || answer.isResubmitted()) {
      // The sequence number belongs to another attempt than the one sent in this position.
      return;
    }
    long lastSequence = lastSequences.get(partition)[gatewayIndex];
    if (answer.getSequence() < lastSequence) {
      throw new PromiseViolationException(
          Kind.GATEWAY_ORDER,
          request + " got " + answer + ", but its predecessor has sequence=" + lastSequence);
    }
    lastSequences.get(partition)[gatewayIndex] = answer.getSequence();
  }
}
