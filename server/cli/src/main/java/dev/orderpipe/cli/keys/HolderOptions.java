package dev.orderpipe.cli.keys;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.node.keys.KeyHolders.Holder;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.support.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the holder of a key, as an exclusive picocli group. */
final class HolderOptions {
  @Option(names = "--gateway", paramLabel = "N", description = "The key of this gateway.")
  private @Nullable Integer gatewayId;

  @Option(
      names = "--named-operator",
      paramLabel = "NAME",
      description = "The key of this operator.")
  private @Nullable String name;

  @Option(names = "--shared-operator", description = "The key that init writes to operator.key.")
  private boolean isSharedOperator;

  @Option(names = "--feed", description = "The key of the feed.")
  private boolean isFeed;

  Holder selectHolder(ClusterConfig config) {
    if (gatewayId != null) {
      OptionRanges.checkRange("--gateway", gatewayId, 1, config.gatewayCount());
      return Holder.ofPrincipal(gatewayId);
    } else if (name == null) {
      Invariants.check(isFeed != isSharedOperator, "one option names the holder");
      return Holder.ofPrincipal(isFeed ? Principals.FEED : Principals.OPERATOR);
    }
    try {
      KeyChange.checkName(name);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    return Holder.ofOperator(name);
  }
}
