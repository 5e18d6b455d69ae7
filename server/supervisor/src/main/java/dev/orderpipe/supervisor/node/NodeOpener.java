package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.Environment;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.NodeIdentity;
import dev.orderpipe.node.NodeSettings;
import java.io.IOException;

/** Opens the node of a process. Fault tests decorate its network and disks here. */
@FunctionalInterface
public interface NodeOpener {
  NodeOpener DEFAULT =
      (identity, settings, environment, disks) ->
          Node.open(identity, settings, environment, disks, NodeHooks.loadInstalled());

  Node openNode(
      NodeIdentity identity, NodeSettings settings, Environment environment, NodeDisks disks)
      throws IOException;
}
