package dev.orderpipe.chaos.fault;

import dev.orderpipe.node.Node;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.node.NodeOpener;
import dev.orderpipe.supervisor.process.ChildNodeMain;
import org.slf4j.LoggerFactory;

/** The entry point of a node that obeys its {@link FaultSwitches}. */
public final class FaultyNodeMain {
  private FaultyNodeMain() {}

  public static void main(String[] arguments) throws Exception {
    ChildNodeMain.runNode(arguments, FaultyNodeMain::createOpener);
  }

  private static NodeOpener createOpener(ClusterDirectory directory) {
    return (identity, settings, environment, disks) -> {
      LoggerFactory.getLogger(FaultyNodeMain.class).warn("Fault injection is enabled");
      FaultSwitches switches = FaultSwitches.open(directory, identity.node());
      return Node.open(
          identity,
          settings,
          new LossyEnvironment(environment, switches),
          new NodeDisks(new FaultyDisk(disks.data(), switches), disks.proof()),
          new FaultHooks(identity.node().id().role(), switches));
    };
  }
}
