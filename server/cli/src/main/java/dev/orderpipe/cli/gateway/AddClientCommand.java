package dev.orderpipe.cli.gateway;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientOption;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code add-client} command. */
@Command(
    name = "add-client",
    description = "Add a FIX or HTTP client, and print its generated password.")
public final class AddClientCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description = "The FIX SenderCompID and the HTTP user name.")
  private String name;

  @Option(
      names = "--accounts",
      paramLabel = "LIST",
      required = true,
      description =
          "The accounts that the client may use, such as 17,100-199,5DB-10042-1,ACME:* or * for"
              + " all. Write a name of digits and hyphens as =123-45678.")
  private String accounts;

  @Option(names = "--allow-deposits", description = "Permit deposits into those accounts.")
  private boolean allowDeposits;

  @Option(names = "--allow-withdrawals", description = "Permit withdrawals from those accounts.")
  private boolean allowWithdrawals;

  @Option(names = "--allow-fills", description = "Permit reports of fills on those accounts.")
  private boolean allowFills;

  @Option(names = "--allow-settlements", description = "Permit settlements on those accounts.")
  private boolean allowSettlements;

  @Option(
      names = "--allow-venue-events",
      description =
          "Permit busts, and a venue's cancels, replaces and rejections, on those accounts.")
  private boolean allowVenueEvents;

  @Option(
      names = "--allow-account-changes",
      description = "Permit opening those accounts, and setting their status.")
  private boolean allowAccountChanges;

  @Option(
      names = "--allow-loads",
      description = "Permit setting the balances and positions of those accounts.")
  private boolean allowLoads;

  @Option(
      names = "--allow-reference-prices",
      description = "Permit setting reference prices, which apply to all accounts.")
  private boolean allowReferencePrices;

  @Option(
      names = "--drop-copy",
      description = "Report all orders of those accounts to this client, which may only query.")
  private boolean dropCopy;

  @Option(
      names = "--cancel-on-disconnect",
      description = "Cancel its day and IOC orders when its FIX connection ends.")
  private boolean cancelOnDisconnect;

  @Override
  public Integer call() throws IOException {
    Path path = Cluster.open(directory.getDirectory()).directory().path();
    try {
      Permissions permissions =
          new Permissions(
              AccountSet.parse(accounts),
              Stream.of(Privilege.values()).filter(this::isAllowed).collect(Collectors.toSet()),
              Stream.of(ClientOption.values()).filter(this::isEnabled).collect(Collectors.toSet()));
      spec.commandLine().getOut().println(new ClientRegistry(path).addClient(name, permissions));
      return 0;
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  private boolean isEnabled(ClientOption option) {
    return switch (option) {
      case DROP_COPY -> dropCopy;
      case CANCEL_ON_DISCONNECT -> cancelOnDisconnect;
    };
  }

  private boolean isAllowed(Privilege privilege) {
    return switch (privilege) {
      case DEPOSITS -> allowDeposits;
      case WITHDRAWALS -> allowWithdrawals;
      case FILLS -> allowFills;
      case SETTLEMENTS -> allowSettlements;
      case VENUE_EVENTS -> allowVenueEvents;
      case ACCOUNT_CHANGES -> allowAccountChanges;
      case LOADS -> allowLoads;
      case REFERENCE_PRICES -> allowReferencePrices;
    };
  }
}
