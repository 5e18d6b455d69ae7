package dev.orderpipe.supervisor.operator;

import dev.orderpipe.client.Control;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One kill switch or order limit, with the partitions in which it applies. A control of the firm, a
 * gateway or a client lacks some partitions only after a command that failed halfway.
 */
public record ControlListing(Control control, List<Integer> partitions) {
  /**
   * Blocks until it has read every control, with one confirmed query each. A control that changes
   * meanwhile appears with its old or its new value.
   */
  public static List<ControlListing> readControls(GatewayClient operator) throws OperatorException {
    Map<Control, List<Integer>> partitionsByControl = new HashMap<>();
    for (int partition = 0; partition < operator.getPartitionCount(); partition++) {
      for (Control control = queryControl(operator, partition, 0);
          control != null;
          control = queryControl(operator, partition, control.nextCursor())) {
        partitionsByControl
            .computeIfAbsent(removeCursor(control), _ -> new ArrayList<>())
            .add(partition);
      }
    }
    return partitionsByControl.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparing(Control::scope)
                    .thenComparingLong(Control::target)
                    .thenComparing(Control::client)))
        .map(entry -> new ControlListing(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  private static @Nullable Control queryControl(GatewayClient operator, int partition, long cursor)
      throws OperatorException {
    Result result =
        operator.submit(new Request().setControlQuery(cursor).setPartition(partition)).join();
    if (result.getReason() != Reason.OK && result.getReason() != Reason.NOT_FOUND) {
      throw new OperatorException(
          "partition %d did not list its controls: %s".formatted(partition, result.getReason()));
    }
    return result.getControl();
  }

  /** Also removes the exposure, which differs between partitions. */
  private static Control removeCursor(Control control) {
    return new Control(
        0,
        control.scope(),
        control.target(),
        control.client(),
        control.engaged(),
        control.maxQuantity(),
        control.maxValue(),
        control.collarBasisPoints(),
        control.maxDuplicates(),
        control.maxExposure(),
        0,
        control.ordersPerSecond(),
        control.requiresVenueConfirmation(),
        control.maxPriceAgeMillis());
  }
}
