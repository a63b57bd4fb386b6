package dev.trivet.node;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.KernelTimeSlice;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeConfig.CoordinatorOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole process. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private NodeProcess() {}

  /**
   * Starts the node that the file {@code arguments[0]} configures, and blocks until a signal ends
   * the process. Exits with status 1 and a message if the node cannot start.
   */
  public static void runNode(String[] arguments, Function<NodeConfig, Node> starter) {
    if (arguments.length != 1) {
      exitWithError("expected one argument, the path of the node's TOML file");
    }
    Transport.limitLookupCache();
    Long sliceMillis = Long.getLong(KernelTimeSlice.MILLIS_PROPERTY);
    if (sliceMillis != null) {
      KernelTimeSlice.requestSlice(Duration.ofMillis(sliceMillis));
    }
    try {
      NodeConfig config = NodeConfig.read(Path.of(arguments[0]));
      while (true) {
        runUntilRestart(starter.apply(config));
      }
    } catch (TrivetException e) {
      exitWithError(e.getMessage());
    }
  }

  private static void runUntilRestart(Node node) {
    Thread shutdownHook = new Thread(() -> stopNode(node), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    logStart(node);
    Futures.await(node.getRestartRequest());
    LOG.info("restarting the node");
    node.close();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private static void logStart(Node node) {
    NodeConfig config = node.getConfig();
    LOG.info(
        "{} listens for nodes on {}:{}, TLS {}, data in {}",
        config.getNodeId(),
        config.listenHost(),
        node.getAddress().port(),
        config.tls() == null ? "off" : "on",
        config.dataDirectories());
    CoordinatorOptions options = config.coordinatorOptions();
    if (options != null) {
      LOG.info(
          "SQL is on port {}, and the web page on port {}", options.sqlPort(), options.webPort());
    }
  }

  private static void stopNode(Node node) {
    LOG.info("shutting down on a signal");
    node.shutDown();
    LOG.info("stopped");
  }

  @SuppressWarnings("SystemExitOutsideMain") // The main methods of the nodes delegate to this.
  private static void exitWithError(String message) {
    System.err.println("error: " + message);
    System.exit(1);
  }
}
