package dev.trivet.cli;

import dev.trivet.catalog.raft.RestartGuard;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.NodeConfig;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
  @Mixin CoordinatorConfigOption configOption;

  @Parameters(paramLabel = "NODE_ID", description = "The coordinator that is gone.")
  String goneNodeId;

  @Override
  public void run() {
    NodeConfig config = configOption.readConfig();
    List<String> peerIds =
        config.getCoordinatorIds().stream().filter(id -> !id.equals(config.getNodeId())).toList();
    if (!peerIds.contains(goneNodeId)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "NODE_ID is " + goneNodeId + "; expected one of the other coordinators " + peerIds);
    }
    RestartGuard.declareGone(CoordinatorConfigOption.openDisk(config), goneNodeId);
  }
}
