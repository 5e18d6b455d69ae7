package dev.orderpipe.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code completion} command. */
@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh.",
    footer = "%nTo enable it: source <(orderpipe completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    // The running command line holds only this subcommand.
    String script = AutoComplete.bash(spec.root().name(), Main.createCommandLine());
    spec.commandLine().getOut().println(script);
  }
}
