package dev.trivet.cluster;

import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeConfig.Throttles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.dataformat.toml.TomlMapper;

/** Derives each node's identifier, ports, resources and configuration file from the settings. */
record ClusterLayout(ClusterDirectory directory, ClusterSettings settings) {
  static final String ADMIN_USER = "trivet";
  static final int PORT_COUNT = 3000;

  private static final TomlMapper TOML = new TomlMapper();
  private static final int COORDINATOR_PORT_OFFSET = 10;
  private static final int WEB_PORT_OFFSET = 20;
  private static final int WORKER_PORT_OFFSET = 100;
  private static final long COORDINATOR_MEMORY_BYTES = 512_000_000;

  /** Each lane builds tables of its own, so more lanes than this allows would only spill. */
  private static final long MIN_LANE_MEMORY_BYTES = 128_000_000;

  /** Returns the coordinators, then the workers. */
  List<ClusterNode> createNodes() {
    return createProfileNodes().stream()
        .filter(node -> !settings.retiredNodeIds().contains(node.getNodeId()))
        .toList();
  }

  /** Throws if the profile's workers need more than {@code hostCores}. */
  CoreAssignment assignCores(List<Integer> hostCores) {
    return new CoreAssignment(createProfileNodes(), hostCores);
  }

  /** Returns the index of {@code worker} among the profile's workers. */
  int getWorkerIndex(ClusterNode worker) {
    return worker.address().port() - settings.basePort() - WORKER_PORT_OFFSET;
  }

  private List<ClusterNode> createProfileNodes() {
    Profile profile = settings.profile();
    Hosts hosts = getHosts();
    List<ClusterNode> nodes = new ArrayList<>();
    Throttles link = profile.workerGroups().getFirst().throttles();
    Profile.WorkerGroup coordinators =
        new Profile.WorkerGroup(
            1,
            1,
            new Throttles(0, 0, link.linkBytesPerSecond(), link.roundTripMicros(), true),
            COORDINATOR_MEMORY_BYTES);
    for (int i = 0; i < profile.coordinatorCount(); i++) {
      int port = settings.basePort() + COORDINATOR_PORT_OFFSET + i;
      NodeAddress address =
          new NodeAddress(
              "coordinator-" + i, hosts.getCoordinatorHost(i), port, profile.getRack(i));
      nodes.add(createNode(address, settings.basePort() + i, coordinators));
    }
    List<Profile.WorkerGroup> workers = profile.getWorkers();
    for (int i = 0; i < workers.size(); i++) {
      int port = settings.basePort() + WORKER_PORT_OFFSET + i;
      NodeAddress address =
          new NodeAddress("worker-" + i, hosts.getWorkerHost(i), port, profile.getRack(i));
      nodes.add(createNode(address, ClusterNode.NO_SQL_PORT, workers.get(i)));
    }
    return nodes;
  }

  Hosts getHosts() {
    List<String> loopback = List.of(NodeConfig.LOOPBACK);
    return Objects.requireNonNullElse(
        settings.hosts(),
        new Hosts(
            loopback,
            loopback,
            Runtime.getRuntime().availableProcessors(),
            /* tlsEnabled= */ false,
            /* faultInjection= */ true));
  }

  String formatWebUrl(ClusterNode coordinator) {
    return "%s://%s:%d/"
        .formatted(
            getHosts().tlsEnabled() ? "https" : "http",
            coordinator.address().host(),
            coordinator.sqlPort() + WEB_PORT_OFFSET);
  }

  /** Returns the workers' own cores, or else those of all hosts that run workers. */
  int getWorkerCoreCount() {
    int pinnedCount = settings.profile().getPinnedCoreCount();
    return pinnedCount > 0
        ? pinnedCount
        : getHosts().coresPerHost() * getHosts().workerHosts().size();
  }

  Throttles getThrottles(ClusterNode node) {
    return settings.changedThrottles().getOrDefault(node.getNodeId(), node.hardware().throttles());
  }

  /**
   * Returns the lanes of a node: its own cores or its share of its host's, if its memory allows.
   */
  int getLaneCount(ClusterNode node) {
    int coreShare =
        node.isCoordinator()
            ? Runtime.getRuntime().availableProcessors()
            : getWorkerCoreCount() / settings.profile().getWorkerCount();
    int coreCount = node.hardware().coreCount() > 0 ? node.hardware().coreCount() : coreShare;
    return Math.clamp(
        node.hardware().memoryBytes() / MIN_LANE_MEMORY_BYTES, 1, Math.max(1, coreCount));
  }

  String formatConfig(ClusterNode node, List<ClusterNode> coordinators) {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("node_id", node.getNodeId());
    config.put("listen_host", node.address().host());
    if (node.address().rack() != null) {
      config.put("rack", node.address().rack());
    }
    config.put("data_directories", node.getDataDirectories().stream().map(Path::toString).toList());
    config.put("secret_file", directory.getSecretFile().toString());
    config.put("memory_bytes", node.hardware().memoryBytes());
    config.put("lane_count", getLaneCount(node));
    config.put("fault_injection", getHosts().faultInjection());
    if (node.isCoordinator()) {
      config.put("sql_port", node.sqlPort());
      config.put("web_port", node.sqlPort() + WEB_PORT_OFFSET);
      config.put("worker_count", settings.profile().getWorkerCount());
      config.put("admin_user", ADMIN_USER);
      config.put("admin_password_file", directory.getPasswordFile().toString());
    } else {
      config.put("port", node.address().port());
    }
    Throttles throttles = getThrottles(node);
    config.put(
        "throttles",
        new Throttles(
            throttles.diskBytesPerSecond(),
            throttles.seekBytes(),
            throttles.linkBytesPerSecond(),
            throttles.roundTripMicros(),
            settings.throttled()));
    config.put("tls", createTlsTable());
    config.put(
        "coordinators", coordinators.stream().map(peer -> peer.address().withRack(null)).toList());
    return "# Generated at each start of the node.\n"
        + TOML.writeValueAsString(ClusterDirectory.JSON.valueToTree(config));
  }

  private Map<String, Object> createTlsTable() {
    return getHosts().tlsEnabled()
        ? Map.of(
            "certificate_file", directory.getCertificateFile().toString(),
            "key_file", directory.getKeyFile().toString())
        : Map.of("enabled", false);
  }

  private ClusterNode createNode(NodeAddress address, int sqlPort, Profile.WorkerGroup group) {
    boolean isLocal = settings.hosts() == null || address.host().equals(settings.localHost());
    return new ClusterNode(
        address, sqlPort, group, directory.getNodeDirectory(address.nodeId()), isLocal);
  }
}
