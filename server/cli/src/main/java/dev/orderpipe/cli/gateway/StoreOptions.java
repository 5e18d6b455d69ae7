package dev.orderpipe.cli.gateway;

import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where FIX sessions are stored, as a picocli mixin. */
final class StoreOptions {
  private static final int MAX_STORE_MIB = 1024;

  @Option(
      names = "--fix-store",
      paramLabel = "DIRECTORY",
      description = "Holds FIX sequence numbers and sent reports. Default: DIR/fix-sessions.")
  private @Nullable Path directory;

  @Option(
      names = "--fix-store-mib",
      paramLabel = "N",
      defaultValue = "" + StoreDirectory.DEFAULT_STORE_MIB,
      description = "The most that is stored per client. Default: ${DEFAULT-VALUE}.")
  private int storeMib;

  StoreDirectory openStores(Path clusterDirectory, int gatewayId) {
    if (storeMib < 1 || storeMib > MAX_STORE_MIB) {
      throw CommandException.forBadInput(
          "--fix-store-mib must be from 1 to " + MAX_STORE_MIB + ", but is " + storeMib);
    }
    Path parent = directory == null ? clusterDirectory.resolve("fix-sessions") : directory;
    try {
      return new StoreDirectory(parent.resolve("gateway-" + gatewayId), storeMib << 20);
    } catch (IOException e) {
      throw CommandException.forBadInput(
          "cannot store FIX sessions in %s (%s); name a writable directory with --fix-store"
              .formatted(parent, e));
    }
  }
}
