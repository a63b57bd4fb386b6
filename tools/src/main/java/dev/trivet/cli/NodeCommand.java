package dev.trivet.cli;

import dev.trivet.cluster.JavaCommand;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground, in a JVM that is sized for its configuration. */
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
abstract class NodeCommand implements Callable<Integer> {
  @Command(
      name = "coordinator",
      description = "Run one coordinator until SIGTERM.",
      footer = {"", "Example:", "  trivet coordinator --config /etc/trivet/coordinator.toml"})
  static final class CoordinatorCommand extends NodeCommand {
    CoordinatorCommand() {
      super(true);
    }
  }

  @Command(
      name = "worker",
      description = "Run one worker until SIGTERM.",
      footer = {"", "Example:", "  trivet worker --config /etc/trivet/worker.toml"})
  static final class WorkerCommand extends NodeCommand {
    WorkerCommand() {
      super(false);
    }
  }

  private final boolean isCoordinator;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's TOML file; see docs/configuration.md.")
  Path configFile;

  NodeCommand(boolean isCoordinator) {
    this.isCoordinator = isCoordinator;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = NodeConfig.read(configFile);
    if (isCoordinator != (config.coordinatorOptions() != null)) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "%s: node_id = \"%s\"; expected an identifier that coordinators %s"
              .formatted(
                  configFile, config.getNodeId(), isCoordinator ? "lists" : "does not list"));
    }
    List<String> command = JavaCommand.create(configFile);
    // bin/trivet names a file, and then execs the command that it finds there.
    String commandFile = System.getProperty("trivet.commandFile");
    if (commandFile != null) {
      Files.write(Path.of(commandFile), command);
      return 0;
    }
    Process node = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(node::destroy));
    return node.waitFor();
  }
}
