package dev.orderpipe.cli.keys;

import dev.orderpipe.node.keys.KeyHolders;
import dev.orderpipe.protocol.auth.KeyFiles;
import dev.orderpipe.protocol.auth.Keyring;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code issue-key} command. */
@Command(
    name = "issue-key",
    description = {
      "Write a holder's valid key to DIR/keys, while the cluster runs. It needs node.key.",
      "That key is new if the holder had none, or its last one is revoked."
    })
public final class IssueKeyCommand implements Callable<Integer> {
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
    Keyring nodeKeys = files.readNodeKey();
    PrintWriter output = spec.commandLine().getOut();
    commands.runProcedure(
        nodeKeys,
        cause,
        connection -> {
          KeyHolders.LoggedChange logged = new KeyHolders(connection).issueKey(holder);
          KeyCommands.printChange(logged, output);
          output.println(
              "Wrote "
                  + files.writeIssuedKey(nodeKeys.getKeys(), logged.change().principal())
                  + ".");
        });
    return 0;
  }
}
