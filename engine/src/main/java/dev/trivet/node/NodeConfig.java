package dev.trivet.node;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.trivet.io.Sizing;
import dev.trivet.io.network.Tls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's configuration; docs/configuration.md lists the TOML keys.
 *
 * @param listenHost the interface to bind
 * @param address what other nodes connect to; a worker's port may be 0, for an ephemeral one
 * @param dataDirectories one for each disk; a coordinator uses the first
 * @param memoryBytes the limit for hash tables, aggregates, sorts and caches
 * @param tls the certificate for all of the node's ports, or null for no TLS
 * @param coordinatorOptions null on a worker
 */
public record NodeConfig(
    NodeAddress address,
    String listenHost,
    List<Path> dataDirectories,
    Path secretFile,
    List<NodeAddress> coordinators,
    long memoryBytes,
    int laneCount,
    Throttles throttles,
    boolean faultInjection,
    Timing timing,
    @Nullable Tls tls,
    @Nullable CoordinatorOptions coordinatorOptions) {
  public static final String LOOPBACK = "127.0.0.1";

  private static final int MAX_PORT = 65_535;
  private static final long MIN_MEMORY_BYTES = 1 << 20;
  private static final int MAX_LANE_COUNT = 256;
  private static final int MAX_WORKER_COUNT = 4096;

  /**
   * Token bucket rates that stand in for hardware. A rate of 0 is unlimited.
   *
   * @param roundTripMicros twice the delay of every frame that the node sends
   */
  public record Throttles(
      long diskBytesPerSecond,
      long seekBytes,
      long linkBytesPerSecond,
      @JsonSetter(nulls = Nulls.AS_EMPTY) long roundTripMicros,
      boolean enabled) {
    public static final Throttles NONE = new Throttles(0, 0, 0, true);

    private static final long MAX_ROUND_TRIP_MICROS = 1_000_000;

    public Throttles(
        long diskBytesPerSecond, long seekBytes, long linkBytesPerSecond, boolean enabled) {
      this(diskBytesPerSecond, seekBytes, linkBytesPerSecond, 0, enabled);
    }

    public static Throttles read(TomlTable table) {
      return new Throttles(
          table.getLong("disk_bytes_per_second", 0, Long.MAX_VALUE, 0),
          table.getLong("seek_bytes", 0, Long.MAX_VALUE, 0),
          table.getLong("link_bytes_per_second", 0, Long.MAX_VALUE, 0),
          table.getLong("round_trip_micros", 0, MAX_ROUND_TRIP_MICROS, 0),
          table.getBoolean("enabled", true));
    }
  }

  /**
   * The intervals of failure detection and repair.
   *
   * @param failureTimeout the silence after which a worker is unreachable
   * @param replacementDelay how long a worker may stay away before its buckets are copied elsewhere
   * @param leaseTimeout how long the snapshots and open loads of an unreachable coordinator are
   *     kept
   */
  public record Timing(
      Duration heartbeatInterval,
      Duration failureTimeout,
      Duration maintenanceInterval,
      Duration replacementDelay,
      Duration leaseTimeout) {
    public static final Timing DEFAULT =
        new Timing(
            Duration.ofSeconds(1),
            Duration.ofSeconds(6),
            Duration.ofSeconds(1),
            Duration.ofSeconds(60),
            Duration.ofSeconds(60));

    private static Timing read(TomlTable table) {
      Timing timing =
          new Timing(
              getMillis(table, "heartbeat_interval_millis", DEFAULT.heartbeatInterval),
              getMillis(table, "failure_timeout_millis", DEFAULT.failureTimeout),
              getMillis(table, "maintenance_interval_millis", DEFAULT.maintenanceInterval),
              getMillis(table, "replacement_delay_millis", DEFAULT.replacementDelay),
              getMillis(table, "lease_timeout_millis", DEFAULT.leaseTimeout));
      if (timing.failureTimeout.compareTo(timing.heartbeatInterval.multipliedBy(3)) < 0) {
        throw table.createError("failure_timeout_millis", "at least 3 heartbeat intervals");
      }
      return timing;
    }

    private static Duration getMillis(TomlTable table, String key, Duration defaultValue) {
      return Duration.ofMillis(table.getLong(key, 1, Integer.MAX_VALUE, defaultValue.toMillis()));
    }
  }

  /**
   * What only a coordinator needs.
   *
   * @param workerCount the number of workers that must register before buckets are placed
   * @param adminUser the superuser that a new catalog gets, with the password in the file
   * @param historyInterval the time between the batches of the query history; zero for no timer
   */
  public record CoordinatorOptions(
      int sqlPort,
      int webPort,
      int workerCount,
      String adminUser,
      Path adminPasswordFile,
      Duration historyInterval) {
    private static CoordinatorOptions read(TomlTable table) {
      return new CoordinatorOptions(
          (int) table.getLong("sql_port", 0, MAX_PORT, 5432),
          (int) table.getLong("web_port", 0, MAX_PORT, 8432),
          (int) table.getLong("worker_count", 1, MAX_WORKER_COUNT),
          table.getString("admin_user", "trivet"),
          table.getPath("admin_password_file"),
          Duration.ofMillis(
              table.getLong("query_history_interval_millis", 0, Integer.MAX_VALUE, 30_000)));
    }
  }

  /** Reads a file. The node is a coordinator if {@code coordinators} lists its {@code node_id}. */
  public static NodeConfig read(Path file) {
    TomlTable table = TomlTable.read(file);
    String nodeId = readName(table, "node_id");
    List<NodeAddress> coordinators = readCoordinators(table);
    String listenHost = table.getString("listen_host", LOOPBACK);
    NodeAddress listedAddress =
        coordinators.stream().filter(peer -> peer.nodeId().equals(nodeId)).findAny().orElse(null);
    NodeAddress address =
        listedAddress != null ? listedAddress : readWorkerAddress(table, nodeId, listenHost);
    long defaultMemoryBytes = Runtime.getRuntime().maxMemory() / 2;
    int defaultLaneCount = Runtime.getRuntime().availableProcessors();
    NodeConfig config =
        new NodeConfig(
            address.withRack(table.hasKey("rack") ? readName(table, "rack") : null),
            listenHost,
            readDataDirectories(table),
            table.getPath("secret_file"),
            coordinators,
            table.getLong("memory_bytes", MIN_MEMORY_BYTES, Long.MAX_VALUE, defaultMemoryBytes),
            (int) table.getLong("lane_count", 1, MAX_LANE_COUNT, defaultLaneCount),
            Throttles.read(table.getTable("throttles")),
            table.getBoolean("fault_injection", false),
            Timing.read(table.getTable("timing")),
            readTls(table.getTable("tls"), listenHost),
            listedAddress != null ? CoordinatorOptions.read(table) : null);
    table.rejectUnknownKeys();
    return config;
  }

  public String getNodeId() {
    return address.nodeId();
  }

  public Sizing getSizing() {
    return new Sizing(memoryBytes, laneCount);
  }

  public List<String> getCoordinatorIds() {
    return coordinators.stream().map(NodeAddress::nodeId).toList();
  }

  private static @Nullable Tls readTls(TomlTable table, String listenHost) {
    boolean hasCertificate = table.hasKey("certificate_file");
    boolean hasKeyFile = table.hasKey("key_file");
    InetAddress listenAddress = new InetSocketAddress(listenHost, 0).getAddress();
    boolean isLoopback = listenAddress != null && listenAddress.isLoopbackAddress();
    if (!table.getBoolean("enabled", hasCertificate || hasKeyFile || !isLoopback)) {
      return null;
    }
    if (!hasCertificate) {
      throw table.createError(
          "certificate_file",
          "a PEM file, or tls.enabled = false to listen on " + listenHost + " without TLS");
    }
    return Tls.load(table.getPath("certificate_file"), table.getPath("key_file"));
  }

  private static String readName(TomlTable table, String key) {
    String name = table.getString(key);
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}")) {
      throw table.createError(key, "at most 63 letters, digits, '_', '.' or '-'");
    }
    return name;
  }

  private static List<NodeAddress> readCoordinators(TomlTable table) {
    List<NodeAddress> coordinators =
        table.getTables("coordinators").stream()
            .map(
                peer ->
                    new NodeAddress(
                        readName(peer, "node_id"),
                        peer.getString("host", LOOPBACK),
                        (int) peer.getLong("port", 1, MAX_PORT)))
            .toList();
    if (coordinators.stream().map(NodeAddress::nodeId).distinct().count() < coordinators.size()) {
      throw table.createError("coordinators", "a distinct node_id for each coordinator");
    }
    return coordinators;
  }

  private static NodeAddress readWorkerAddress(TomlTable table, String nodeId, String listenHost) {
    String host = table.getString("advertised_host", listenHost);
    if (host.equals("0.0.0.0") || host.equals("::")) {
      throw table.createError("advertised_host", "an address that other nodes can connect to");
    }
    return new NodeAddress(nodeId, host, (int) table.getLong("port", 0, MAX_PORT, 0));
  }

  private static List<Path> readDataDirectories(TomlTable table) {
    List<Path> directories = table.getPaths("data_directories");
    if (directories.stream().distinct().count() < directories.size()) {
      throw table.createError("data_directories", "distinct directories");
    }
    return directories;
  }
}
