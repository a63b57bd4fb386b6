package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.FileSystemId;
import dev.trivet.node.Node;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeConfig.CoordinatorOptions;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeState;
import dev.trivet.server.Coordinator;
import dev.trivet.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster in this JVM, with real sockets and files. Its nodes are {@code coordinator-0} and
 * so on, and {@code worker-0} and so on. A stopped node keeps its data and its ports.
 */
public final class InProcessCluster implements AutoCloseable {
  public static final String USER = "trivet";
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final double UNTHROTTLED_BYTES_PER_SECOND = 1e9;

  private final Path directory;
  private final InProcessOptions options;
  private final String password;
  private final Map<String, NodeConfig> configs = new ConcurrentSkipListMap<>();
  private final Map<String, Worker> workers = new ConcurrentSkipListMap<>();
  private final Map<String, Coordinator> coordinators = new ConcurrentSkipListMap<>();
  private final Map<String, NetworkFault> faults = new ConcurrentSkipListMap<>();
  private final Map<String, Clock> clocks = new ConcurrentSkipListMap<>();
  private volatile Function<Path, String> readFileSystemId = FileSystemId::readId;

  private volatile int workerCount;

  private InProcessCluster(Path directory, InProcessOptions options) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.options = options;
    workerCount = options.diskCounts().size();
    password = readOrCreateSecret("password");
    readOrCreateSecret("secret");
    createConfigs();
  }

  /** Starts a cluster with its data in {@code directory}, and returns when SQL works. */
  public static InProcessCluster start(Path directory, InProcessOptions options) {
    InProcessCluster cluster;
    try {
      cluster = new InProcessCluster(directory, options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      cluster.getNodeIds().forEach(cluster::startNode);
      cluster.waitUntilReady();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Polls {@code condition}; after a minute, throws an error that names {@code description}. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    while (!condition.getAsBoolean()) {
      if (clock.getSecondsSince(startNanos) > WAIT_TIMEOUT.toSeconds()) {
        throw new TrivetException(SqlState.SYSTEM_ERROR, "timed out waiting until " + description);
      }
      clock.sleep(Duration.ofMillis(10));
    }
  }

  /** Returns the coordinators' ids and then the workers', running or not. */
  public List<String> getNodeIds() {
    return List.copyOf(configs.keySet());
  }

  public List<String> getCoordinatorIds() {
    return createNodeIds("coordinator-", options.coordinatorCount());
  }

  public List<String> getWorkerIds() {
    return createNodeIds("worker-", workerCount);
  }

  public NodeConfig getConfig(String nodeId) {
    return getRequired(configs, nodeId);
  }

  public Worker getWorker(String nodeId) {
    return getRequired(workers, nodeId);
  }

  public Coordinator getCoordinator(String nodeId) {
    return getRequired(coordinators, nodeId);
  }

  public Node getNode(String nodeId) {
    return workers.containsKey(nodeId)
        ? getWorker(nodeId).getNode()
        : getCoordinator(nodeId).getNode();
  }

  public boolean isRunning(String nodeId) {
    return workers.containsKey(nodeId) || coordinators.containsKey(nodeId);
  }

  /** Waits until exactly one running coordinator is the leader, and returns its id. */
  public String waitForLeader() {
    List<String> leaderIds = new ArrayList<>();
    waitUntil(
        "one coordinator is the leader",
        () -> {
          leaderIds.clear();
          coordinators.keySet().stream()
              .filter(nodeId -> getCoordinator(nodeId).getStatus().leader())
              .forEach(leaderIds::add);
          return leaderIds.size() == 1;
        });
    return leaderIds.getFirst();
  }

  /** Waits until every running coordinator is ready, and sees exactly the running workers so. */
  public void waitUntilReady() {
    try {
      waitUntil(
          "all running nodes are ready",
          () -> coordinators.values().stream().allMatch(this::isReady));
    } catch (TrivetException e) {
      List<ClusterStatus> views =
          coordinators.values().stream().map(Coordinator::getStatus).toList();
      throw new TrivetException(e.getSqlState(), e.getMessage() + ": " + views, e);
    }
  }

  /** Returns {@code postgresql://user:password@host:port,.../trivet}, with all coordinators. */
  public String getUrl() {
    return "postgresql://%s:%s@%s/trivet".formatted(USER, password, getHosts(getCoordinatorIds()));
  }

  /** Returns a JDBC URL, with credentials, that tries the coordinators in order. */
  public String getJdbcUrl() {
    return getJdbcUrl(getCoordinatorIds());
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  public Connection connect(String coordinatorId) throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(List.of(coordinatorId)));
  }

  /** Replaces the function by which all workers identify the file system of a data directory. */
  void setFileSystemIdReader(Function<Path, String> reader) {
    readFileSystemId = reader;
  }

  /** Starts a stopped node, and returns without waiting for it to catch up. */
  public synchronized void startNode(String nodeId) {
    NodeConfig config = getConfig(nodeId);
    if (config.coordinatorOptions() == null) {
      workers.put(
          nodeId,
          Worker.start(
              config,
              options.measuresRates() ? null : getNominalRates(config),
              root -> readFileSystemId.apply(root)));
    } else {
      coordinators.put(
          nodeId, Coordinator.start(config, clocks.getOrDefault(nodeId, Clock.getSystemClock())));
    }
    getNode(nodeId).getTransport().setFault(faults.getOrDefault(nodeId, NetworkFault.NONE));
  }

  /** Sets the clock that a coordinator has from its next start on. */
  void setClock(String nodeId, Clock clock) {
    clocks.put(nodeId, clock);
  }

  /** Sets the rack that a node has from its next start on. */
  public synchronized void setRack(String nodeId, @Nullable String rack) {
    NodeConfig config = getConfig(nodeId);
    addConfig(
        config.address().withRack(rack),
        config.dataDirectories().size(),
        config.coordinators(),
        config.coordinatorOptions());
  }

  /** Starts one more worker, which owns no buckets until SQL adds it, and returns its id. */
  public synchronized String addWorker(int diskCount) {
    String nodeId = "worker-" + workerCount;
    addConfig(createAddress(nodeId), diskCount, getConfig("worker-0").coordinators(), null);
    workerCount++;
    startNode(nodeId);
    return nodeId;
  }

  /** Stops a node as {@code kill -9} would: its connections break, and its writes remain. */
  public synchronized void killNode(String nodeId) {
    Node node = getNode(nodeId);
    workers.remove(nodeId);
    coordinators.remove(nodeId);
    node.crash();
  }

  /** Drops the unsynced writes of all those nodes, and then kills them. */
  public synchronized void cutPower(List<String> nodeIds) {
    nodeIds.forEach(nodeId -> getNode(nodeId).getDisks().forEach(Disk::cutPower));
    nodeIds.forEach(this::killNode);
  }

  /** Sets a node's network fault, which outlasts its restarts. */
  public synchronized void setNetworkFault(String nodeId, NetworkFault fault) {
    faults.put(nodeId, fault);
    if (isRunning(nodeId)) {
      getNode(nodeId).getTransport().setFault(fault);
    }
  }

  /** Silently drops all traffic between {@code nodeIds} and the other nodes. */
  public synchronized void partitionNodes(Set<String> nodeIds) {
    Set<String> otherIds = new HashSet<>(getNodeIds());
    otherIds.removeAll(nodeIds);
    nodeIds.forEach(nodeId -> setNetworkFault(nodeId, NetworkFault.ofPartition(otherIds)));
    otherIds.forEach(nodeId -> setNetworkFault(nodeId, NetworkFault.ofPartition(nodeIds)));
  }

  public synchronized void healNetwork() {
    getNodeIds().forEach(nodeId -> setNetworkFault(nodeId, NetworkFault.NONE));
  }

  @Override
  public synchronized void close() {
    // In parallel, because Ratis takes up to a second to stop its log writer.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      coordinators.values().forEach(coordinator -> executor.execute(coordinator::close));
    }
    coordinators.clear();
    workers.values().forEach(Worker::close);
    workers.clear();
  }

  private boolean isReady(Coordinator coordinator) {
    ClusterStatus status = coordinator.getStatus();
    return status.state() == NodeState.READY
        && getWorkerIds().stream().allMatch(nodeId -> isWorkerSettled(coordinator, nodeId));
  }

  private boolean isWorkerSettled(Coordinator coordinator, String nodeId) {
    Worker worker = workers.get(nodeId);
    return coordinator
        .getMembership()
        .findWorker(nodeId)
        .map(
            status ->
                worker == null
                    ? !status.isUp()
                    : status.state() == NodeState.READY
                        && status.incarnation() == worker.getNode().getTransport().getIncarnation())
        .orElse(worker == null);
  }

  private String getJdbcUrl(List<String> coordinatorIds) {
    return "jdbc:postgresql://%s/trivet?user=%s&password=%s"
        .formatted(getHosts(coordinatorIds), USER, password);
  }

  private String getHosts(List<String> coordinatorIds) {
    return coordinatorIds.stream()
        .map(nodeId -> Objects.requireNonNull(getConfig(nodeId).coordinatorOptions()).sqlPort())
        .map(port -> NodeConfig.LOOPBACK + ":" + port)
        .collect(Collectors.joining(","));
  }

  private void createConfigs() {
    List<NodeAddress> coordinatorAddresses =
        getCoordinatorIds().stream().map(InProcessCluster::createAddress).toList();
    for (NodeAddress address : coordinatorAddresses) {
      CoordinatorOptions coordinatorOptions =
          new CoordinatorOptions(
              findFreePort(),
              findFreePort(),
              getWorkerIds().size(),
              USER,
              directory.resolve("password"),
              // No timer, so that a test decides when files and commits appear.
              Duration.ZERO);
      addConfig(address, 1, coordinatorAddresses, coordinatorOptions);
    }
    for (int i = 0; i < options.diskCounts().size(); i++) {
      addConfig(
          createAddress(getWorkerIds().get(i)),
          options.diskCounts().get(i),
          coordinatorAddresses,
          null);
    }
  }

  private void addConfig(
      NodeAddress address,
      int diskCount,
      List<NodeAddress> coordinatorAddresses,
      @Nullable CoordinatorOptions coordinatorOptions) {
    Path nodeDirectory = directory.resolve(address.nodeId());
    NodeConfig.Throttles throttles = options.throttles();
    configs.put(
        address.nodeId(),
        new NodeConfig(
            address,
            NodeConfig.LOOPBACK,
            IntStream.range(0, diskCount)
                .mapToObj(i -> nodeDirectory.resolve("disk-" + i))
                .toList(),
            directory.resolve("secret"),
            coordinatorAddresses,
            options.memoryBytes(),
            options.laneCount(),
            coordinatorOptions == null
                ? throttles
                : new NodeConfig.Throttles(
                    0, 0, throttles.linkBytesPerSecond(), throttles.enabled()),
            true,
            options.timing(),
            null,
            coordinatorOptions));
  }

  /** Fixed rates keep the start quick and plans the same from run to run. */
  private static NodeRates getNominalRates(NodeConfig config) {
    return new NodeRates(
        Collections.nCopies(
            config.dataDirectories().size(),
            getNominalRate(config.throttles().diskBytesPerSecond())),
        getNominalRate(config.throttles().linkBytesPerSecond()),
        config.laneCount());
  }

  private static double getNominalRate(long throttleBytesPerSecond) {
    return throttleBytesPerSecond == 0 ? UNTHROTTLED_BYTES_PER_SECOND : throttleBytesPerSecond;
  }

  private String readOrCreateSecret(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.exists(file)) {
      // A temporary file is created readable only by its owner.
      Path created = Files.createTempFile(directory, name, null);
      Files.move(Files.writeString(created, UUID.randomUUID().toString()), file);
    }
    return Node.readSecret(file);
  }

  private static NodeAddress createAddress(String nodeId) {
    return new NodeAddress(nodeId, NodeConfig.LOOPBACK, findFreePort());
  }

  /** The port stays in TIME_WAIT, so for a minute the system gives it to no other socket. */
  private static int findFreePort() {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket _ = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      listener.accept().close();
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> createNodeIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static <T> T getRequired(Map<String, T> valuesByNode, String nodeId) {
    T value = valuesByNode.get(nodeId);
    if (value == null) {
      throw new TrivetException(
          SqlState.CONNECTION_FAILURE, "node " + nodeId + " is not among " + valuesByNode.keySet());
    }
    return value;
  }
}
