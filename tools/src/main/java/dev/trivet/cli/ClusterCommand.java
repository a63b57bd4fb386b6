package dev.trivet.cli;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.Hosts;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.LocalResizer;
import dev.trivet.cluster.Profile;
import dev.trivet.cluster.StatusReport;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.io.control.IoControl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code trivet cluster} commands. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine or on several, each node as its own process.",
    footer = {"", "Example:", "  trivet cluster up --directory cluster"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
public final class ClusterCommand {
  private static final String EXAMPLE = "%nExample:%n  trivet cluster ";
  private static final String STATUS_ROW = "%-16s %-12s %-8s %-15s %-10s %s%n";

  enum Switch {
    ON,
    OFF
  }

  /** The option that names a cluster's directory. */
  public static final class DirectoryOption {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the cluster's data, logs and secrets.")
    public Path path;

    void useCluster(Consumer<LocalCluster> action) {
      try (LocalCluster cluster = LocalCluster.open(path)) {
        action.accept(cluster);
      }
    }
  }

  static final class ThrottleOptions {
    @Parameters(
        arity = "0..1",
        paramLabel = "on|off",
        description = "The state of the token buckets.")
    @Nullable Switch state;

    @Option(
        names = "--node",
        paramLabel = "NODE_ID",
        description = "Change only this node, and tell the planner nothing.")
    @Nullable String nodeId;

    @Option(
        names = "--disk-bytes-per-second",
        paramLabel = "R",
        description = "With --node: the rate of each disk; 0 for no limit.")
    @Nullable Long diskBytesPerSecond;

    @Option(
        names = "--link-bytes-per-second",
        paramLabel = "R",
        description = "With --node: the rate of each direction; 0 for no limit.")
    @Nullable Long linkBytesPerSecond;
  }

  static final class HostOptions {
    @Option(
        names = "--hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "The machines of the workers.")
    List<String> workerHosts;

    @Option(
        names = "--coordinator-hosts",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description = "The machines of the coordinators. They may run workers too.")
    List<String> coordinatorHosts;

    @Option(
        names = "--cores-per-host",
        paramLabel = "N",
        description = "The cores of each machine of --hosts. Default: this machine's.")
    int coresPerHost = Runtime.getRuntime().availableProcessors();

    @Option(names = "--no-tls", description = "Send everything unencrypted, on a private network.")
    boolean isTlsDisabled;

    @Option(
        names = "--fault-injection",
        description =
            "Let the nodes obey throttle, partition and the benchmarks. Not for real data.")
    boolean faultInjection;
  }

  @Spec CommandSpec spec;

  @Command(
      name = "init",
      description = "Write the directory of a cluster on several machines, to be copied to each.",
      footer =
          EXAMPLE
              + "init --directory cluster --profile siltmark-240 \\%n      --hosts a,b,c,d --coordinator-hosts e")
  void initializeCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--profile",
              required = true,
              paramLabel = "PROFILE",
              description = "A profile file, or the name of one in workload/profiles.")
          String profile,
      @Option(
              names = "--base-port",
              defaultValue = "" + LocalCluster.DEFAULT_BASE_PORT,
              paramLabel = "N",
              description = "The first SQL port. Default: ${DEFAULT-VALUE}.")
          int basePort,
      @Mixin HostOptions options) {
    Hosts hosts =
        new Hosts(
            options.workerHosts,
            options.coordinatorHosts,
            options.coresPerHost,
            !options.isTlsDisabled,
            options.faultInjection);
    LocalCluster.initialize(
        directory.path, Profile.read(WorkloadDirectory.findProfile(profile)), hosts, basePort);
    spec.commandLine()
        .getErr()
        .printf(
            "Copy %s to every host, and run there: trivet cluster up --directory %1$s --host HOST%n",
            directory.path);
  }

  @Command(
      name = "up",
      description = "Create or reopen a cluster, and print its URL once SQL works.",
      footer = EXAMPLE + "up --directory cluster --profile workload/profiles/small-5.toml")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--profile",
              paramLabel = "FILE",
              description =
                  "The nodes and their rates. Default: the last one, or 3 unthrottled workers.")
          @Nullable Path profileFile,
      @Option(
              names = "--base-port",
              paramLabel = "N",
              description =
                  "The first SQL port; all ports lie in N to N+2999. Default: the last one, or "
                      + LocalCluster.DEFAULT_BASE_PORT
                      + ".")
          @Nullable Integer basePort,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "After init: this machine's name. Only its nodes start.")
          @Nullable String host) {
    Profile profile = profileFile == null ? null : Profile.read(profileFile);
    PrintWriter progress = spec.commandLine().getErr();
    progress.println("Starting the cluster in " + directory.path);
    long startNanos = System.nanoTime();
    try (LocalCluster cluster = LocalCluster.start(directory.path, profile, basePort, host)) {
      progress.printf(
          "%d coordinators and %d workers are up after %.1f s.%n",
          cluster.getCoordinators().stream().filter(ClusterNode::isLocal).count(),
          cluster.getWorkers().stream().filter(ClusterNode::isLocal).count(),
          (System.nanoTime() - startNanos) / 1e9);
      progress.println("The web page, for any SQL user: " + String.join(" ", cluster.getWebUrls()));
      progress.printf(
          "For psql \"$URL\" and trivet load, run:%n  %s%n", cluster.formatExportCommand());
      spec.commandLine().getOut().println(cluster.getUrlWithoutPassword());
    }
  }

  @Command(
      name = "wait",
      description = "Wait until every node, on every host, is ready and SQL works.",
      footer = EXAMPLE + "wait --directory cluster")
  void awaitCluster(@Mixin DirectoryOption directory) {
    directory.useCluster(LocalCluster::awaitReady);
  }

  @Command(
      name = "status",
      description = "Print the URL and the state of each node. Needs no quorum.",
      footer = EXAMPLE + "status --directory cluster --json")
  void printStatus(
      @Mixin DirectoryOption directory,
      @Option(names = "--json", description = "Print one JSON object, whose URL has the password.")
          boolean json) {
    directory.useCluster(
        cluster -> {
          StatusReport status = cluster.getStatusWithWarnings();
          spec.commandLine()
              .getOut()
              .println(
                  json ? status.toJson() : formatStatus(status) + cluster.getUrlWithoutPassword());
        });
  }

  @Command(
      name = "start-node",
      description = "Start a stopped node, without waiting for it to catch up.",
      footer = EXAMPLE + "start-node --directory cluster worker-2")
  void startNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NODE_ID", description = "The node, as status names it.")
          String nodeId) {
    directory.useCluster(cluster -> cluster.startNode(nodeId));
  }

  @Command(
      name = "add-workers",
      description = "Start more workers, and wait until they have their share of the data.",
      footer = EXAMPLE + "add-workers --directory cluster 2")
  void addWorkers(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "COUNT", description = "How many; each is like worker-0.") int count)
      throws IOException {
    LocalResizer.addWorkers(directory.path, count, this::printWarning)
        .forEach(spec.commandLine().getOut()::println);
  }

  @Command(
      name = "retire-worker",
      description = "Move a worker's data to the others, and then stop it for good.",
      footer = EXAMPLE + "retire-worker --directory cluster worker-2")
  void retireWorker(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NODE_ID", description = "The worker, as status names it.")
          String nodeId)
      throws IOException {
    LocalResizer.retireWorker(directory.path, nodeId, this::printWarning);
  }

  private void printWarning(String message) {
    spec.commandLine().getErr().println("warning: " + message);
  }

  @Command(
      name = "throttle",
      description =
          "Switch the token buckets and measure the rates again, or change one node's rates.",
      footer =
          EXAMPLE
              + "throttle --directory cluster off%n  trivet cluster throttle --directory cluster --node worker-2 \\%n      --disk-bytes-per-second 400000")
  void changeThrottles(@Mixin DirectoryOption directory, @Mixin ThrottleOptions options) {
    Switch state = options.state;
    String nodeId = options.nodeId;
    List<Long> rates =
        Stream.of(options.diskBytesPerSecond, options.linkBytesPerSecond)
            .filter(Objects::nonNull)
            .toList();
    checkUsage(state != null || !rates.isEmpty(), "expected on, off, or --node with a rate");
    checkUsage(nodeId != null || rates.isEmpty(), "a rate needs --node");
    checkUsage(rates.stream().allMatch(rate -> rate >= 0), "a rate is negative: " + rates);
    directory.useCluster(
        cluster -> {
          if (nodeId == null) {
            cluster.setThrottled(state == Switch.ON);
            return;
          }
          cluster.setRates(nodeId, options.diskBytesPerSecond, options.linkBytesPerSecond);
          if (state != null) {
            cluster.call(nodeId, new IoControl.SetThrottled(state == Switch.ON));
          }
        });
  }

  @Command(
      name = "partition",
      description =
          "Silently cut the traffic between some nodes and the rest. Clients still reach all.",
      footer = EXAMPLE + "partition --directory cluster coordinator-0 worker-2")
  void partitionNodes(
      @Mixin DirectoryOption directory,
      @Parameters(arity = "1..*", paramLabel = "NODE_ID", description = "The nodes on one side.")
          List<String> nodeIds) {
    directory.useCluster(cluster -> cluster.partition(nodeIds));
  }

  @Command(
      name = "heal",
      description = "End a partition.",
      footer = EXAMPLE + "heal --directory cluster")
  void healPartition(@Mixin DirectoryOption directory) {
    directory.useCluster(LocalCluster::heal);
  }

  @Command(
      name = "down",
      description = "Stop every node of this machine, frozen ones too, and keep the data.",
      footer = EXAMPLE + "down --directory cluster")
  void stopCluster(@Mixin DirectoryOption directory) {
    directory.useCluster(LocalCluster::stop);
  }

  private void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(
          spec.subcommands().getOrDefault("throttle", spec.commandLine()), message);
    }
  }

  private static String formatStatus(StatusReport status) {
    StringBuilder text =
        new StringBuilder(STATUS_ROW.formatted("NODE", "STATE", "PID", "SQL PORT", "RACK", "HOST"));
    for (StatusReport.NodeStatus node : status.nodes()) {
      String port = Objects.toString(node.sqlPort(), "") + (node.isLeader() ? " (leader)" : "");
      text.append(
          STATUS_ROW.formatted(
              node.nodeId(),
              node.state(),
              Objects.toString(node.pid(), "-"),
              port,
              Objects.toString(node.rack(), "-"),
              Objects.toString(node.host(), "-")));
    }
    status.warnings().forEach(warning -> text.append("warning: %s%n".formatted(warning)));
    return text.toString();
  }
}
