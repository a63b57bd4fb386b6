package dev.trivet.cli;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.network.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of every command. */
@Command(
    name = "trivet",
    description = "A shared-nothing SQL engine for large multi-table joins.",
    footer = {
      "",
      "Example:",
      "  trivet demo",
      "",
      "In a checkout also: ./trivet test [--all], ./trivet package"
    },
    subcommands = {
      ClusterCommand.class,
      LoadCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      NodeCommand.CoordinatorCommand.class,
      NodeCommand.WorkerCommand.class,
      FormatCommand.class,
      DeclareGoneCommand.class,
      AllowLoginCommand.class,
    })
public final class TrivetCommand {
  private static final List<String> OPTIONAL_COMMAND_NAMES = List.of("demo", "benchmark");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help and exit.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Print the version and exit.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].contains("\uFFFD")) {
        System.err.printf(
            "error: argument %d is not valid %s text; set LC_ALL to a locale with its encoding%n",
            index + 1, System.getProperty("native.encoding"));
        System.exit(CommandLine.ExitCode.USAGE);
      }
    }
    Transport.limitLookupCache();
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser. Its exit status is 0 for success, 1 for a failure and 2 for misuse. */
  public static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new TrivetCommand());
    // Only a jar has a manifest.
    String version = TrivetCommand.class.getPackage().getImplementationVersion();
    commandLine
        .getCommandSpec()
        .version("trivet " + Objects.requireNonNullElse(version, "(unpackaged)"));
    for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
      provider.getCommandClasses().forEach(commandLine::addSubcommand);
    }
    for (String name : OPTIONAL_COMMAND_NAMES) {
      if (!commandLine.getSubcommands().containsKey(name)) {
        commandLine.addSubcommand(
            name, new CommandLine(new OmittedCommand(name)).setUnmatchedArgumentsAllowed(true));
      }
    }
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(TrivetCommand::reportError);
  }

  /** Prints one line for an expected failure, and leaves a bug its stack trace. */
  private static int reportError(Exception error, CommandLine command, ParseResult arguments)
      throws Exception {
    String message =
        switch (error) {
          case TrivetException _, SQLException _ -> error.getMessage();
          case UncheckedIOException _ -> error.getMessage() + ": " + error.getCause();
          case IOException _ -> error.toString();
          default -> throw error;
        };
    command.getErr().println("error: " + message);
    return 1;
  }
}
