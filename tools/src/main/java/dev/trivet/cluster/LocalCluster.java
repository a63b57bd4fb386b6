package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.maintenance.Maintenance.GetSpaceWarnings;
import dev.trivet.io.Futures;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.DiskMessages;
import dev.trivet.node.Node;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.node.NodeMessages;
import dev.trivet.node.NodeState;
import dev.trivet.session.SessionManager;
import dev.trivet.session.monitoring.HistoryService;
import dev.trivet.session.monitoring.RackWarnings;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A handle on a cluster of processes, from one of its directories. It calls every node, but starts
 * and stops only those of this machine. Closing it leaves them running.
 */
public final class LocalCluster implements AutoCloseable {
  public static final int DEFAULT_BASE_PORT = 15_432;

  private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MEASUREMENT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterDirectory directory;
  private final List<ClusterNode> nodes;
  private final Transport transport;
  private final @Nullable Hosts hosts;

  LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
    nodes = readLayout().createNodes();
    hosts = directory.readSettings().hosts();
    Credential secret = Credential.ofClusterSecret(Node.readSecret(directory.getSecretFile()));
    transport =
        new Transport(new TransportConfig("launcher-" + UUID.randomUUID(), 1, null, secret, 1));
    nodes.forEach(node -> transport.setAddress(node.getNodeId(), node.address().toSocketAddress()));
  }

  /**
   * Creates or reopens a cluster, starts the nodes that are not running, and returns when SQL
   * works. A null argument stands for the value of the last start, or else the default.
   */
  public static LocalCluster start(
      Path path, @Nullable Profile profile, @Nullable Integer basePort) {
    return start(path, profile, basePort, null);
  }

  /**
   * Starts a cluster like {@link #start(Path, Profile, Integer)}. If it spans hosts, starts only
   * the nodes of {@code host}, and returns once those listen.
   */
  public static LocalCluster start(
      Path path, @Nullable Profile profile, @Nullable Integer basePort, @Nullable String host) {
    return ClusterStarter.startCluster(ClusterDirectory.create(path), profile, basePort, host);
  }

  /** Writes the directory of a cluster that spans hosts, each of which needs a copy of it. */
  public static void initialize(Path path, Profile profile, Hosts hosts, int basePort) {
    ClusterStarter.initializeCluster(ClusterDirectory.create(path), profile, hosts, basePort);
  }

  /** Returns whether {@code path} holds a cluster that {@link #initialize} created. */
  public static boolean spansHosts(Path path) {
    ClusterDirectory directory = new ClusterDirectory(path);
    return directory.hasCluster() && directory.readSettings().hosts() != null;
  }

  public boolean spansHosts() {
    return hosts != null;
  }

  public Profile getProfile() {
    return directory.readSettings().profile();
  }

  /** Returns the workers' own cores, or else those of all hosts that run workers. */
  public int getWorkerCoreCount() {
    return readLayout().getWorkerCoreCount();
  }

  /** Opens an existing cluster, whether or not it runs. */
  public static LocalCluster open(Path path) {
    return new LocalCluster(ClusterDirectory.open(path));
  }

  /** Returns the superuser's URL, with every coordinator as a host. */
  public String getUrl() {
    String password =
        URLEncoder.encode(directory.readPassword(), StandardCharsets.UTF_8).replace("+", "%20");
    return formatUrl(ClusterLayout.ADMIN_USER + ":" + password);
  }

  /** Returns the URL that commands print for a user's clients. */
  public String getUrlWithoutPassword() {
    return SqlUrl.addTimeouts(formatUrl(ClusterLayout.ADMIN_USER));
  }

  /** Returns the address of each coordinator's web page. */
  public List<String> getWebUrls() {
    return getCoordinators().stream().map(readLayout()::formatWebUrl).toList();
  }

  /** Returns a shell command that sets URL and PGPASSWORD, so that no argument has the password. */
  public String formatExportCommand() {
    return "export URL='%s' PGPASSWORD=\"$(cat '%s')\""
        .formatted(
            getUrlWithoutPassword(), directory.getPasswordFile().toString().replace("'", "'\\''"));
  }

  private String formatUrl(String userInfo) {
    return "postgresql://%s@%s/trivet%s"
        .formatted(
            userInfo, getSqlHosts(), hosts != null && hosts.tlsEnabled() ? "?sslmode=require" : "");
  }

  /** Returns the coordinators, then the workers. */
  public List<ClusterNode> getNodes() {
    return nodes;
  }

  public List<ClusterNode> getCoordinators() {
    return nodes.stream().filter(ClusterNode::isCoordinator).toList();
  }

  public List<ClusterNode> getWorkers() {
    return nodes.stream().filter(node -> !node.isCoordinator()).toList();
  }

  public ClusterNode getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.getNodeId().equals(nodeId))
        .findAny()
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.UNDEFINED_OBJECT,
                    "the cluster has no node \"%s\"; its nodes range from %s to %s"
                        .formatted(
                            nodeId, nodes.getFirst().getNodeId(), nodes.getLast().getNodeId())));
  }

  /** Returns every node's state. It needs no quorum, and waits only briefly for a frozen node. */
  public StatusReport getStatus() {
    return StatusReport.create(
        getUrl(),
        nodes,
        callRunningNodes(getCoordinators(), _ -> new NodeMessages.GetStatus(), STATUS_TIMEOUT));
  }

  /** Returns {@link #getStatus} with the reasons why the loss of a rack may not be tolerated. */
  public StatusReport getStatusWithWarnings() {
    StatusReport status = getStatus();
    List<NodeAddress> addresses = getCoordinators().stream().map(ClusterNode::address).toList();
    List<String> warnings = new ArrayList<>();
    RackWarnings.checkCoordinators(
            addresses.size(), addresses, getWorkers().stream().map(ClusterNode::address).toList())
        .ifPresent(warnings::add);
    List<ClusterNode> leaders =
        status.nodes().stream()
            .filter(StatusReport.NodeStatus::isLeader)
            .map(node -> getNode(node.nodeId()))
            .limit(1)
            .toList();
    callRunningNodes(leaders, _ -> new NodeMessages.GetPlacementWarnings(), STATUS_TIMEOUT)
        .values()
        .forEach(reply -> warnings.addAll(reply.messages()));
    callRunningNodes(leaders, _ -> new GetSpaceWarnings(), STATUS_TIMEOUT)
        .values()
        .forEach(reply -> warnings.addAll(reply.messages()));
    return new StatusReport(status.url(), status.nodes(), warnings);
  }

  /** Waits until every node is ready and SQL works. Fails at once if a node is not running. */
  public void awaitReady() {
    ClusterStarter.awaitReady(this, ClusterStarter.START_TIMEOUT);
  }

  /** Starts a stopped node, and returns without waiting for it. */
  public void startNode(String nodeId) {
    startNode(nodeId, List.of());
  }

  void startNode(String nodeId, List<String> jvmOptions) {
    ClusterNode node = getNode(nodeId);
    node.checkLocal();
    if (node.findProcess().isPresent()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "node " + nodeId + " is running already");
    }
    ClusterLayout layout = readLayout();
    ClusterDirectory.writeFile(node.getConfigFile(), layout.formatConfig(node, getCoordinators()));
    List<String> options =
        new ArrayList<>(List.of(new PauseLog(node.directory()).formatJvmOption()));
    if (!node.isCoordinator() && layout.getLaneCount(node) == 1) {
      options.addAll(JavaCommand.createSharedHostOptions(node.directory()));
      options.addAll(AotCache.open(directory).getJvmOptions());
    }
    options.addAll(jvmOptions);
    Profile profile = layout.settings().profile();
    List<String> prefix =
        profile.getPinnedCoreCount() > 0
            ? layout.assignCores(directory.readCores()).createCommandPrefix(node)
            : List.of();
    long pid = node.startProcess(prefix, JavaCommand.create(node.getConfigFile(), options));
    CpuSpeeds speeds = profile.cpuSpeeds();
    if (speeds != null && !node.isCoordinator()) {
      node.startDetachedProcess(
          prefix, CpuThrottle.createCommand(speeds, layout.getWorkerIndex(node), pid));
    }
  }

  /** Calls one node, for example with a fault of {@link IoControl}. */
  public <R> R call(String nodeId, Request<R> request) {
    return Futures.await(transport.call(getNode(nodeId).getNodeId(), request), CALL_TIMEOUT);
  }

  /** Returns the CPU time that the operating system has counted for all nodes. */
  public Duration getCpuTime() {
    if (spansHosts()) {
      double seconds =
          getCounters().values().stream().mapToDouble(IoControl.Counters::cpuSeconds).sum();
      return Duration.ofNanos(Math.round(seconds * 1e9));
    }
    return nodes.stream()
        .flatMap(
            node ->
                node.findProcess().flatMap(process -> process.info().totalCpuDuration()).stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** Returns, by node id, the status of the disks of those {@code workers} that answer. */
  Map<String, DiskMessages.DiskStatus> getDiskStatuses(List<ClusterNode> workers) {
    return callRunningNodes(workers, _ -> new DiskMessages.GetDiskStatus(), STATUS_TIMEOUT);
  }

  /** Returns the I/O counters of the nodes that answer. */
  public Map<String, IoControl.Counters> getCounters() {
    return callRunningNodes(nodes, _ -> new IoControl.GetCounters(), CALL_TIMEOUT);
  }

  /** Switches all token buckets, and returns once the workers have measured their rates again. */
  public void setThrottled(boolean throttled) {
    checkFaultInjection();
    directory.writeSettings(directory.readSettings().withThrottled(throttled));

    changeRunningNodes(_ -> new IoControl.SetThrottled(throttled));
    StatusReport.NodeStatus coordinator =
        getStatus().nodes().stream()
            .filter(node -> node.sqlPort() != null && node.state() == NodeState.READY)
            .findFirst()
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "no coordinator is ready, so the rates were not measured again"));
    Futures.await(
        transport.call(coordinator.nodeId(), new NodeMessages.MeasureRates()), MEASUREMENT_TIMEOUT);
  }

  /** Changes one node's rates without telling the planner. Null keeps a rate. */
  public void setRates(
      String nodeId, @Nullable Long diskBytesPerSecond, @Nullable Long linkBytesPerSecond) {
    ClusterLayout layout = readLayout();
    Throttles current = layout.getThrottles(getNode(nodeId));
    Throttles changed =
        new Throttles(
            Objects.requireNonNullElse(diskBytesPerSecond, current.diskBytesPerSecond()),
            current.seekBytes(),
            Objects.requireNonNullElse(linkBytesPerSecond, current.linkBytesPerSecond()),
            current.roundTripMicros(),
            true);
    call(nodeId, new IoControl.SetRates(diskBytesPerSecond, linkBytesPerSecond));
    directory.writeSettings(layout.settings().withThrottles(nodeId, changed));
  }

  /**
   * Cuts all traffic between {@code nodeIds} and the other nodes, in place of any earlier cut. Both
   * sides apply it, so it outlasts a restart on one side.
   */
  public void partition(Collection<String> nodeIds) {
    Set<String> inside =
        nodeIds.stream().map(id -> getNode(id).getNodeId()).collect(Collectors.toSet());
    Set<String> outside = new HashSet<>(nodes.stream().map(ClusterNode::getNodeId).toList());
    outside.removeAll(inside);
    changeRunningNodes(
        node ->
            new IoControl.SetNetworkFault(
                NetworkFault.ofPartition(inside.contains(node.getNodeId()) ? outside : inside)));
  }

  /** Ends every network fault. */
  public void heal() {
    changeRunningNodes(_ -> new IoControl.SetNetworkFault(NetworkFault.NONE));
  }

  /** Stops every local node, frozen ones too, and keeps the data. */
  public void stop() {
    // A coordinator cannot store its last statements once the workers are stopping too.
    List<ClusterNode> coordinators =
        getCoordinators().stream()
            .filter(node -> node.isLocal() && node.findProcess().isPresent())
            .toList();
    var _ =
        callNodes(
            coordinators,
            _ -> new SessionManager.EndSessions(),
            SessionManager.TERMINATION_TIMEOUT);
    var _ =
        callNodes(
            coordinators, _ -> new HistoryService.FlushHistory(), HistoryService.FLUSH_TIMEOUT);
    stopNodes(nodes);
    new AotTraining(directory).removeCluster();
  }

  @Override
  public void close() {
    transport.close();
  }

  ClusterDirectory getDirectory() {
    return directory;
  }

  /**
   * Throws if another process answers for a local node. A copy of this directory has the same
   * ports, secret and node ids, so only the process identifier tells its nodes from these.
   */
  void checkOwnProcesses() {
    List<ClusterNode> localNodes = nodes.stream().filter(ClusterNode::isLocal).toList();
    callNodes(localNodes, _ -> new IoControl.GetProcessId(), STATUS_TIMEOUT)
        .forEach(
            (nodeId, pid) -> {
              ClusterNode node = getNode(nodeId);
              if (node.findProcess().filter(process -> process.pid() == pid).isEmpty()) {
                throw new TrivetException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "port %d is in use by process %d, which is %s of another copy of this cluster; stop that cluster, or choose another --base-port"
                        .formatted(node.address().port(), pid, nodeId));
              }
            });
  }

  boolean isListening(ClusterNode node) {
    return !callRunningNodes(List.of(node), _ -> new IoControl.GetCounters(), STATUS_TIMEOUT)
        .isEmpty();
  }

  String getSqlHosts() {
    return getCoordinators().stream()
        .map(node -> node.address().host() + ":" + node.sqlPort())
        .collect(Collectors.joining(","));
  }

  /** Sends SIGTERM, and SIGKILL to what remains after a short time. */
  static void stopNodes(List<ClusterNode> nodes) {
    List<ClusterNode> targets = nodes.stream().filter(ClusterNode::isLocal).toList();
    targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    targets.forEach(node -> node.awaitExit(Duration.ofNanos(deadlineNanos - System.nanoTime())));
    targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    targets.forEach(ClusterNode::kill);
  }

  /** Like {@link #stopNodes}, on a thread that may have been interrupted. */
  static void stopNodesUninterruptibly(List<ClusterNode> nodes) {
    boolean interrupted = Thread.interrupted();
    stopNodes(nodes);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private ClusterLayout readLayout() {
    return new ClusterLayout(directory, directory.readSettings());
  }

  private void checkFaultInjection() {
    if (hosts != null && !hosts.faultInjection()) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the nodes refuse throttle changes and faults; \"trivet cluster init --fault-injection\" creates a cluster that obeys them");
    }
  }

  private void changeRunningNodes(Function<ClusterNode, Request<Void>> requests) {
    checkFaultInjection();
    Set<String> answered = callRunningNodes(nodes, requests, CALL_TIMEOUT).keySet();
    for (ClusterNode node : nodes) {
      if (!answered.contains(node.getNodeId()) && !node.isKnownStopped()) {
        LOG.warn("node {} did not answer, and may keep its previous setting", node.getNodeId());
      }
    }
  }

  /** Returns the responses that arrive within {@code timeout}. */
  private <R> Map<String, R> callRunningNodes(
      List<ClusterNode> targets, Function<ClusterNode, Request<R>> requests, Duration timeout) {
    return callNodes(
        targets.stream().filter(node -> !node.isKnownStopped()).toList(), requests, timeout);
  }

  private <R> Map<String, R> callNodes(
      List<ClusterNode> targets, Function<ClusterNode, Request<R>> requests, Duration timeout) {
    Map<String, CompletableFuture<R>> calls = new LinkedHashMap<>();
    for (ClusterNode node : targets) {
      CompletableFuture<R> call = transport.call(node.getNodeId(), requests.apply(node));
      calls.put(node.getNodeId(), call.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS));
    }
    Map<String, R> responses = new LinkedHashMap<>();
    calls.forEach(
        (nodeId, call) -> {
          if (Futures.await(call.handle((_, error) -> error == null))) {
            responses.put(nodeId, call.join());
          }
        });
    return responses;
  }
}
