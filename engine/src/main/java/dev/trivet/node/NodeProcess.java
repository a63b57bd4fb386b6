package dev.trivet.node;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs one node as the whole process. */
public final class NodeProcess {
  private NodeProcess() {}

  /**
   * Starts the node that the file {@code arguments[0]} configures, and blocks until a signal ends
   * the process. Exits with status 1 and a message if the node cannot start.
   */
  public static void runNode(String[] arguments, Function<NodeConfig, Node> starter) {
    if (arguments.length != 1) {
      exitWithError("expected one argument, the path of the node's TOML file");
    }
    try {
      Node node = starter.apply(NodeConfig.read(Path.of(arguments[0])));
      Runtime.getRuntime().addShutdownHook(new Thread(node::shutDown, "shutdown"));
    } catch (TrivetException e) {
      exitWithError(e.getMessage());
    }
    Futures.await(new CompletableFuture<Void>());
  }

  @SuppressWarnings("SystemExitOutsideMain") // The main methods of the nodes delegate to this.
  private static void exitWithError(String message) {
    System.err.println("error: " + message);
    System.exit(1);
  }
}
