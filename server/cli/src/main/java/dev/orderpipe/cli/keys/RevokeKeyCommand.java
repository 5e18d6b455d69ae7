package dev.orderpipe.cli.keys;

import dev.orderpipe.node.keys.KeyHolders;
import dev.orderpipe.protocol.auth.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code revoke-key} command. */
@Command(
    name = "revoke-key",
    description = {
      "Lock the holder of a key out, also in its open sessions, while the cluster runs.",
      "It prints the sequence number in each partition that no request of the holder follows."
    })
public final class RevokeKeyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private KeyCommands commands;

  @ArgGroup(multiplicity = "1")
  private HolderOptions holderOptions;

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      required = true,
      description = "Why; recorded in the log.")
  private String cause;

  @Override
  public Integer call() throws IOException {
    KeyHolders.Holder holder = holderOptions.selectHolder(commands.getDirectory().readConfig());
    KeyFiles files = commands.getDirectory().getKeyFiles();
    boolean canStoreNodeKey = Files.isWritable(files.getNodeKeyFile());
    commands.runProcedure(
        canStoreNodeKey ? files.readNodeKey() : null,
        cause,
        connection ->
            new KeyHolders(connection)
                .revokeKey(holder)
                .forEach(logged -> KeyCommands.printChange(logged, spec.commandLine().getOut())));
    return 0;
  }
}
