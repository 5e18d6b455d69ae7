package dev.orderpipe.cli.control;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Control;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.supervisor.operator.ControlListing;
import dev.orderpipe.supervisor.operator.OperatorException;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code controls} command. */
@Command(
    name = "controls",
    description = "List the engaged kill switches, the limits and the settings.")
public final class ControlsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    ClusterAccess access = ClusterAccess.readOperator(directory.getDirectory().path());
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      List<ControlListing> listings = ControlListing.readControls(client);
      if (json) {
        printJson(listings);
      } else {
        printTable(listings, client.getPartitionCount());
      }
      return 0;
    } catch (OperatorException e) {
      throw CommandException.forFailure(requireNonNull(e.getMessage()));
    }
  }

  private void printJson(List<ControlListing> listings) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    ArrayNode controls = root.putArray("controls");
    for (ControlListing listing : listings) {
      Control control = listing.control();
      ObjectNode fields =
          controls
              .addObject()
              .put("scope", formatScope(control))
              .put("target", formatTarget(control))
              .put("kill_switch", control.engaged())
              .put(
                  "max_quantity",
                  control.maxQuantity() == 0 ? null : Long.valueOf(control.maxQuantity()))
              .put("max_value", control.maxValue() == 0 ? null : Money.format(control.maxValue()));
      fields.setAll(describeOtherControls(control));
      listing.partitions().forEach(fields.putArray("partitions")::add);
    }
    spec.commandLine().getOut().println(root.toPrettyString());
  }

  private void printTable(List<ControlListing> listings, int partitionCount) {
    PrintWriter output = spec.commandLine().getOut();
    if (listings.isEmpty()) {
      output.println("No kill switch is engaged, and no order limit is set.");
      return;
    }
    printRow(
        output,
        "SCOPE",
        "TARGET",
        "KILL SWITCH",
        "MAX QUANTITY",
        "MAX VALUE",
        "PARTITIONS",
        "OTHER");
    for (ControlListing listing : listings) {
      Control control = listing.control();
      printRow(
          output,
          formatScope(control),
          formatTarget(control),
          control.engaged() ? "engaged" : "-",
          control.maxQuantity() == 0 ? "-" : Long.toString(control.maxQuantity()),
          control.maxValue() == 0 ? "-" : Money.format(control.maxValue()),
          listing.partitions().size() == partitionCount ? "all" : "only " + listing.partitions(),
          describeOtherControls(control)
              .propertyStream()
              .filter(
                  field ->
                      !field.getValue().isNull() && !field.getValue().equals(BooleanNode.FALSE))
              .map(field -> field.getKey() + "=" + field.getValue().asText())
              .collect(Collectors.joining(" ")));
    }
    printFirmLimit(output, listings, partitionCount);
  }

  /** Prints the sum of the budgets, if there are several partitions and each has one. */
  private static void printFirmLimit(
      PrintWriter output, List<ControlListing> listings, int partitionCount) {
    List<BigDecimal> budgets =
        listings.stream()
            .filter(listing -> listing.control().scope() == KillScope.FIRM)
            .flatMap(
                listing -> listing.partitions().stream().map(_ -> listing.control().maxExposure()))
            .filter(budget -> budget != Request.UNLIMITED)
            .map(Money::toDecimal)
            .toList();
    if (partitionCount > 1 && budgets.size() == partitionCount) {
      output.printf(
          "The firm's max_exposure is each partition's budget, and may differ. Their sum is %s.%n",
          budgets.stream().reduce(BigDecimal.ZERO, BigDecimal::add).toPlainString());
    }
  }

  private static void printRow(PrintWriter output, Object... cells) {
    output.println("%-8s %-20s %-11s %12s %20s  %-10s  %s".formatted(cells).stripTrailing());
  }

  /** The firm's {@code max_exposure} is the budget of each listed partition. */
  private static ObjectNode describeOtherControls(Control control) {
    int collar = control.collarBasisPoints();
    return JsonNodeFactory.instance
        .objectNode()
        .put("collar_percent", collar == 0 ? null : BigDecimal.valueOf(collar, 2).toPlainString())
        .put("max_duplicates", omitZero(control.maxDuplicates()))
        .put(
            "max_exposure",
            control.maxExposure() == Request.UNLIMITED ? null : Money.format(control.maxExposure()))
        .put("orders_per_second", omitZero(control.ordersPerSecond()))
        .put("venue_confirmation", control.requiresVenueConfirmation())
        .put("max_price_age_ms", omitZero(control.maxPriceAgeMillis()));
  }

  private static @Nullable Integer omitZero(int value) {
    return value == 0 ? null : value;
  }

  private static String formatScope(Control control) {
    return control.scope().name().toLowerCase(Locale.ROOT);
  }

  private static String formatTarget(Control control) {
    if (control.scope() == KillScope.GROUP) {
      return AccountIds.formatGroup(control.target());
    }
    return control.target() == 0 ? control.client() : AccountIds.format(control.target());
  }
}
