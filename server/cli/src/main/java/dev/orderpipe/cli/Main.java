package dev.orderpipe.cli;

import dev.orderpipe.cli.admin.AcceptDataLossCommand;
import dev.orderpipe.cli.admin.ActivateVersionCommand;
import dev.orderpipe.cli.admin.DownCommand;
import dev.orderpipe.cli.admin.EndOfDayCommand;
import dev.orderpipe.cli.admin.FormatCommand;
import dev.orderpipe.cli.admin.InitCommand;
import dev.orderpipe.cli.admin.NodeCommand;
import dev.orderpipe.cli.admin.ReplaceCommand;
import dev.orderpipe.cli.admin.RestartCommand;
import dev.orderpipe.cli.admin.SplitCommand;
import dev.orderpipe.cli.admin.StatusCommand;
import dev.orderpipe.cli.admin.SuperviseCommand;
import dev.orderpipe.cli.admin.TrustDiskCommand;
import dev.orderpipe.cli.admin.UpCommand;
import dev.orderpipe.cli.admin.WarmUpCommand;
import dev.orderpipe.cli.audit.AuditCommand;
import dev.orderpipe.cli.audit.FollowCommand;
import dev.orderpipe.cli.backup.AccountsCommand;
import dev.orderpipe.cli.backup.BackupCommand;
import dev.orderpipe.cli.backup.RebuildCommand;
import dev.orderpipe.cli.backup.RestoreCommand;
import dev.orderpipe.cli.chaos.ChaosCommand;
import dev.orderpipe.cli.control.ControlsCommand;
import dev.orderpipe.cli.control.ExposureLimitCommand;
import dev.orderpipe.cli.control.InstrumentsCommand;
import dev.orderpipe.cli.control.KillSwitchCommand;
import dev.orderpipe.cli.control.MaxPriceAgeCommand;
import dev.orderpipe.cli.control.OrderLimitCommand;
import dev.orderpipe.cli.control.ResizeCommand;
import dev.orderpipe.cli.control.ThrottleCommand;
import dev.orderpipe.cli.control.VenueConfirmationCommand;
import dev.orderpipe.cli.gateway.AddClientCommand;
import dev.orderpipe.cli.gateway.GatewayCommand;
import dev.orderpipe.cli.keys.IssueKeyCommand;
import dev.orderpipe.cli.keys.RevokeKeyCommand;
import dev.orderpipe.cli.keys.RotateKeysCommand;
import dev.orderpipe.cli.monitor.LongCyclesCommand;
import dev.orderpipe.cli.monitor.MonitorCommand;
import dev.orderpipe.cli.site.LagLimitCommand;
import dev.orderpipe.cli.site.PromoteCommand;
import dev.orderpipe.cli.site.ReconcileCommand;
import dev.orderpipe.cli.site.RemoveStandbyCommand;
import dev.orderpipe.cli.site.StandbyCommand;
import dev.orderpipe.cli.site.SwitchoverCommand;
import dev.orderpipe.cli.support.ErrorHandler;
import dev.orderpipe.cli.traffic.AccountCommand;
import dev.orderpipe.cli.traffic.BenchCommand;
import dev.orderpipe.cli.traffic.BenchMergeCommand;
import dev.orderpipe.cli.traffic.DemoCommand;
import dev.orderpipe.cli.traffic.OrdersCommand;
import dev.orderpipe.cli.traffic.ReplayCommand;
import dev.orderpipe.cli.traffic.SubmitCommand;
import dev.orderpipe.io.system.disk.PrivateFiles;
import java.util.List;
import java.util.concurrent.ExecutorService;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** The entry point of the {@code orderpipe} command. */
@Command(
    name = "orderpipe",
    versionProvider = VersionProvider.class,
    description = "Runs and operates a replicated order pipeline.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nRun 'orderpipe COMMAND --help' for the options of a command.")
public final class Main {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          InitCommand.class,
          FormatCommand.class,
          UpCommand.class,
          WarmUpCommand.class,
          DownCommand.class,
          RestartCommand.class,
          ActivateVersionCommand.class,
          RevokeKeyCommand.class,
          IssueKeyCommand.class,
          RotateKeysCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          SubmitCommand.class,
          AccountCommand.class,
          OrdersCommand.class,
          AccountsCommand.class,
          ReplayCommand.class,
          GatewayCommand.class,
          AddClientCommand.class,
          BenchCommand.class,
          BenchMergeCommand.class,
          EndOfDayCommand.class,
          KillSwitchCommand.class,
          OrderLimitCommand.class,
          ExposureLimitCommand.class,
          ThrottleCommand.class,
          VenueConfirmationCommand.class,
          InstrumentsCommand.class,
          MaxPriceAgeCommand.class,
          ControlsCommand.class,
          ResizeCommand.class,
          SplitCommand.class,
          AuditCommand.class,
          FollowCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          RebuildCommand.class,
          StandbyCommand.class,
          SwitchoverCommand.class,
          PromoteCommand.class,
          ReconcileCommand.class,
          LagLimitCommand.class,
          RemoveStandbyCommand.class,
          MonitorCommand.class,
          LongCyclesCommand.class,
          ChaosCommand.class,
          ReplaceCommand.class,
          TrustDiskCommand.class,
          AcceptDataLossCommand.class,
          CompletionCommand.class,
          SuperviseCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Print the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    PrivateFiles.restrictCreationMask();
    boolean isUp = arguments.length > 1 && arguments[0].equals("up");
    CommandLine commandLine;
    try (ExecutorService _ = isUp ? UpPreloader.startPreloading(arguments[1]) : null) {
      commandLine = createCommandLine(arguments);
    }
    System.exit(commandLine.execute(arguments));
  }

  /** The JVM replaces the bytes of an argument that the locale's character set cannot decode. */
  private static int executeCommand(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "the argument '%s' is not valid text in the locale's character set, %s"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Inspects only the command that {@code arguments} name, if any, which shortens the start. */
  public static CommandLine createCommandLine(String... arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> matches =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .limit(1)
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (matches.isEmpty() ? COMMANDS : matches).forEach(commandLine::addSubcommand);
    ErrorHandler errorHandler = new ErrorHandler();
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }
}
