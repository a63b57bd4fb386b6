package dev.trivet.cli;

import dev.trivet.catalog.raft.RestartGuard;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-gone",
    description = {
      "Stop a coordinator from waiting, after each start, for one that is gone for good.",
      "Run it on each remaining coordinator's machine, running or not. See docs/guarantees.md."
    },
    footer = {
      "",
      "Example:",
      "  trivet declare-gone --config /etc/trivet/coordinator.toml coordinator-2"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class DeclareGoneCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The TOML file of a remaining coordinator.")
  Path configFile;

  @Parameters(paramLabel = "NODE_ID", description = "The coordinator that is gone.")
  String goneNodeId;

  @Override
  public void run() {
    NodeConfig config = NodeConfig.read(configFile);
    if (config.coordinatorOptions() == null) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR, configFile + " configures a worker; expected a coordinator");
    }
    List<String> peerIds =
        config.getCoordinatorIds().stream().filter(id -> !id.equals(config.getNodeId())).toList();
    if (!peerIds.contains(goneNodeId)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "NODE_ID is " + goneNodeId + "; expected one of the other coordinators " + peerIds);
    }
    Path dataDirectory = config.dataDirectories().getFirst();
    if (!Files.isDirectory(dataDirectory)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "data directory %s does not exist; start %s first, and run this on its machine"
              .formatted(dataDirectory, config.getNodeId()));
    }
    RestartGuard.declareGone(new Disk(dataDirectory), goneNodeId);
  }
}
