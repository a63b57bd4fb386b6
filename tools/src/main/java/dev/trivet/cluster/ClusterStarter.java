package dev.trivet.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.cpu.CpuAffinity;
import dev.trivet.node.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps of {@code trivet cluster init} and {@code trivet cluster up}. */
final class ClusterStarter {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterStarter.class);

  /** A coordinator that refuses a login with one of these serves SQL. */
  private static final Set<String> LOGIN_REFUSAL_CODES = Set.of("28000", "28P01", "53300");

  static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** SQL works while a worker catches up, so a start waits only this long for that. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);

  /** Empty coordinators report foreign workers until they have copied a restored one's catalog. */
  private static final Duration CATALOG_COPY_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DISK_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_BASE_PORT = 65_536 - ClusterLayout.PORT_COUNT;

  private ClusterStarter() {}

  static void initializeCluster(
      ClusterDirectory directory, Profile profile, Hosts hosts, int basePort) {
    if (directory.hasCluster()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, directory.root() + " holds a cluster already");
    }
    hosts.validate(profile);
    checkBasePort(basePort);
    directory.createMissingSecrets();
    if (hosts.tlsEnabled()) {
      SelfSignedCertificate.create(
          hosts.coordinatorHosts(), directory.getCertificateFile(), directory.getKeyFile());
    }
    directory.writeSettings(
        new ClusterSettings(profile, basePort, true, Map.of(), hosts, null, List.of()));
  }

  static LocalCluster startCluster(
      ClusterDirectory directory,
      @Nullable Profile profile,
      @Nullable Integer basePort,
      @Nullable String host) {
    try (var _ = directory.acquireLock()) {
      ClusterSettings previous = directory.hasCluster() ? directory.readSettings() : null;
      ClusterSettings settings = chooseSettings(previous, profile, basePort, host);
      reserveCores(new ClusterLayout(directory, settings), previous);
      if (previous != null && !previous.equals(settings)) {
        LocalCluster.stopNodes(new ClusterLayout(directory, previous).createNodes());
      }
      directory.createMissingSecrets();
      if (previous == null || !Objects.equals(previous.localHost(), settings.localHost())) {
        DiskFormatter.formatWorkers(new ClusterLayout(directory, settings).createNodes());
      }
      directory.writeSettings(settings);
      prepareAotCache(new ClusterLayout(directory, settings));
      return startMissingNodes(new LocalCluster(directory), _ -> List.of());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + directory.root(), e);
    }
  }

  /**
   * Waits until SQL works and all nodes are up, and then at most {@code catchUpTimeout} until all
   * are ready.
   */
  static void awaitReady(LocalCluster cluster, Duration catchUpTimeout) {
    awaitReady(cluster, catchUpTimeout, _ -> true);
  }

  /** Waits only for SQL, and for the nodes whose id {@code isAwaited} and that have a disk. */
  static void awaitReady(
      LocalCluster cluster, Duration catchUpTimeout, Predicate<String> isAwaited) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    long lastNotUpNanos = startNanos;
    long lastDiskPollNanos = startNanos;
    List<String> disklessIds = List.of();
    while (true) {
      StatusReport awaited = cluster.getStatus().selectNodes(isAwaited);
      if (clock.getNanoTime() - lastDiskPollNanos > DISK_POLL_INTERVAL.toNanos()) {
        disklessIds = findDisklessWorkers(cluster, awaited);
        lastDiskPollNanos = clock.getNanoTime();
      }
      StatusReport status = awaited.selectNodes(Predicate.not(disklessIds::contains));
      long readyCount = status.countNodes(NodeState.READY);
      if (readyCount + status.countNodes(NodeState.CATCHING_UP) < status.nodes().size()) {
        lastNotUpNanos = clock.getNanoTime();
      }
      boolean isWaitOver =
          readyCount == status.nodes().size()
              || clock.getNanoTime() - lastNotUpNanos > catchUpTimeout.toNanos();
      String problem =
          isWaitOver
              ? findSqlProblem(cluster)
              : readyCount + " of " + status.nodes().size() + " nodes are ready";
      if (problem == null) {
        return;
      }
      if (!disklessIds.isEmpty()
          && clock.getNanoTime() - lastNotUpNanos > catchUpTimeout.toNanos()
          && catchUpTimeout.compareTo(START_TIMEOUT) < 0) {
        // A failed start would stop the nodes, which continue by themselves after the mount.
        LOG.warn("The nodes run, but workers {} have no usable disk, and {}", disklessIds, problem);
        return;
      }
      if (clock.getNanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new TrivetException(
            SqlState.CANNOT_CONNECT_NOW,
            "the cluster is not ready after " + START_TIMEOUT.toSeconds() + " s: " + problem);
      }
      clock.sleep(POLL_INTERVAL);
      checkNoNodeExited(cluster, status);
      if (clock.getNanoTime() - startNanos > CATALOG_COPY_TIMEOUT.toNanos()) {
        status.nodes().forEach(ClusterStarter::checkNotForeign);
      }
    }
  }

  private static List<String> findDisklessWorkers(LocalCluster cluster, StatusReport status) {
    List<ClusterNode> unreachable =
        status.nodes().stream()
            .filter(node -> node.state() == NodeState.UNREACHABLE && node.sqlPort() == null)
            .map(node -> cluster.getNode(node.nodeId()))
            .toList();
    return cluster.getDiskStatuses(unreachable).entrySet().stream()
        .filter(reply -> !reply.getValue().hasUsableDisk())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static ClusterSettings chooseSettings(
      @Nullable ClusterSettings previous,
      @Nullable Profile profile,
      @Nullable Integer basePort,
      @Nullable String host) {
    Profile lastProfile = previous == null ? Profile.DEFAULT : previous.profile();
    Profile newProfile = requireNonNullElse(profile, lastProfile);
    if (previous != null && !newProfile.hasSameTopology(lastProfile)) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "the directory holds a cluster of %d coordinators and %d workers; a new profile may change rates and memory, but not the nodes or their disk counts"
              .formatted(lastProfile.coordinatorCount(), lastProfile.getWorkerCount()));
    }
    int port =
        requireNonNullElse(
            basePort, previous == null ? LocalCluster.DEFAULT_BASE_PORT : previous.basePort());
    checkBasePort(port);
    Hosts hosts = previous == null ? null : previous.hosts();
    return new ClusterSettings(
        newProfile,
        port,
        true,
        Map.of(),
        hosts,
        chooseLocalHost(previous, host),
        previous == null ? List.of() : previous.retiredNodeIds());
  }

  /** The first start binds a copy of the directory to a host, because it holds that host's data. */
  private static @Nullable String chooseLocalHost(
      @Nullable ClusterSettings previous, @Nullable String host) {
    Hosts hosts = previous == null ? null : previous.hosts();
    if (previous == null || hosts == null) {
      if (host != null) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--host needs a directory that \"trivet cluster init\" has written");
      }
      return null;
    }
    String lastHost = previous.localHost();
    List<String> validHosts = lastHost == null ? hosts.getAllHosts() : List.of(lastHost);
    String newHost = host == null ? lastHost : host;
    if (newHost == null || !validHosts.contains(newHost)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "in this directory, --host must be one of " + validHosts);
    }
    return newHost;
  }

  /** Records the launcher's cores for the nodes, unless some keep running on the recorded ones. */
  private static void reserveCores(ClusterLayout layout, @Nullable ClusterSettings previous) {
    Profile profile = layout.settings().profile();
    if (profile.cpuSpeeds() != null) {
      CpuThrottle.checkPermission();
    }
    boolean keepsNodes =
        layout.settings().equals(previous)
            && layout.createNodes().stream().anyMatch(node -> node.findProcess().isPresent());
    if (profile.getPinnedCoreCount() > 0 && !keepsNodes) {
      List<Integer> cores = CpuAffinity.readCores();
      var _ = layout.assignCores(cores);
      layout.directory().writeCores(cores);
    }
  }

  private static void checkBasePort(int port) {
    if (port < 1 || port > MAX_BASE_PORT) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the base port is " + port + "; expected a number from 1 to " + MAX_BASE_PORT);
    }
  }

  private static void prepareAotCache(ClusterLayout layout) {
    new AotTraining(layout.directory()).removeCluster();
    List<ClusterNode> nodes = layout.createNodes().stream().filter(ClusterNode::isLocal).toList();
    long workerCount =
        nodes.stream()
            .filter(node -> !node.isCoordinator() && layout.getLaneCount(node) == 1)
            .count();
    AotCache cache = AotCache.open(layout.directory());
    if (cache.needsTraining(workerCount) && nodes.stream().allMatch(ClusterNode::isKnownStopped)) {
      cache.createFile(layout.settings().basePort());
    }
  }

  /** Gives each node the {@code jvmOptions} for its id. On failure, stops those that it started. */
  static LocalCluster startMissingNodes(
      LocalCluster cluster, Function<String, List<String>> jvmOptions) {
    List<ClusterNode> missing =
        cluster.getNodes().stream().filter(ClusterNode::isKnownStopped).toList();
    try {
      cluster.checkOwnProcesses();
      missing.forEach(
          node -> cluster.startNode(node.getNodeId(), jvmOptions.apply(node.getNodeId())));
      if (cluster.spansHosts()) {
        awaitListening(cluster, missing);
      } else {
        awaitReady(cluster, CATCH_UP_TIMEOUT);
        cluster
            .getDiskStatuses(cluster.getWorkers())
            .values()
            .forEach(status -> status.refusals().forEach(LOG::warn));
      }
      cluster.checkOwnProcesses();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      LocalCluster.stopNodesUninterruptibly(missing);
      throw e;
    }
  }

  /** Does not wait for SQL, so that hosts can be started one after another. */
  private static void awaitListening(LocalCluster cluster, List<ClusterNode> nodes) {
    Clock clock = Clock.getSystemClock();
    long deadlineNanos = clock.getNanoTime() + START_TIMEOUT.toNanos();
    for (ClusterNode node : nodes) {
      while (!cluster.isListening(node)) {
        if (clock.getNanoTime() > deadlineNanos) {
          throw new TrivetException(
              SqlState.CANNOT_CONNECT_NOW,
              "node %s does not answer after %d s; see %s"
                  .formatted(node.getNodeId(), START_TIMEOUT.toSeconds(), node.getLogFile()));
        }
        clock.sleep(POLL_INTERVAL);
        checkNotExited(node);
      }
    }
  }

  /** Looks again before it fails, because a process has no command line while it execs. */
  private static void checkNoNodeExited(LocalCluster cluster, StatusReport status) {
    for (StatusReport.NodeStatus nodeStatus : status.nodes()) {
      if (nodeStatus.state() == NodeState.DOWN) {
        checkNotExited(cluster.getNode(nodeStatus.nodeId()));
      }
    }
  }

  private static void checkNotForeign(StatusReport.NodeStatus node) {
    if (node.state() == NodeState.FOREIGN) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the data directories of %s and of the coordinators belong to different clusters"
              .formatted(node.nodeId()));
    }
  }

  private static void checkNotExited(ClusterNode node) {
    if (node.isKnownStopped()) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "node %s has exited. The end of %s:%n%s"
              .formatted(node.getNodeId(), node.getLogFile(), node.readLogTail()));
    }
  }

  private static @Nullable String findSqlProblem(LocalCluster cluster) {
    String url = "jdbc:postgresql://" + cluster.getSqlHosts() + "/trivet?socketTimeout=30";
    String password = cluster.getDirectory().readPassword();
    try (Connection connection =
            DriverManager.getConnection(url, ClusterLayout.ADMIN_USER, password);
        Statement statement = connection.createStatement()) {
      // Unlike a query without tables, this one fails on a catalog that may be old.
      statement.execute("SELECT 1 FROM system.loads WHERE label = ''");
      return null;
    } catch (SQLException e) {
      if (LOGIN_REFUSAL_CODES.contains(String.valueOf(e.getSQLState()))) {
        // Further attempts would reach the limit of failed logins, and lock the user out.
        LOG.warn(
            "SQL works, but the login was refused ({}). After ALTER USER, write the new password to {}",
            e.getMessage(),
            cluster.getDirectory().getPasswordFile());
        return null;
      }
      if (SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode().equals(e.getSQLState())
          && String.valueOf(e.getMessage()).contains("release_foreign_files")) {
        // The release needs running nodes, and a failed start would stop them.
        LOG.warn("The nodes run, but reads and commits fail. {}", e.getMessage());
        return null;
      }
      return "a test query fails: " + e.getMessage();
    }
  }
}
