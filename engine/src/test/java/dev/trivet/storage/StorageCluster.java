package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.encoding.RandomColumns;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.file.WriteMemorySources;
import dev.trivet.storage.scan.BufferCache;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.DeleteSections;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three storage nodes with two disks each, and the coordinator's part of a load. */
public final class StorageCluster implements AutoCloseable {
  public static final int BUCKET_COUNT = 4;

  /** The cost of a seek on node b, once a test throttles its disks. */
  public static final int SEEK_BYTES = 100_000;

  public static final List<String> NODE_IDS = List.of("a", "b", "c");

  /** Nodes a and b store every bucket, and c stores none. */
  static final ReplicaMap REPLICAS =
      ReplicaMap.of(1, Stream.generate(() -> List.of("a", "b")).limit(BUCKET_COUNT).toList());

  private static final String SECRET = "secret";
  private static final long MEMORY_BYTES = 2 << 20;

  public record Node(
      Transport transport,
      List<Disk> disks,
      Storage storage,
      AtomicLong reservedBytes,
      BufferCache cache) {}

  public final Transport client = new Transport(TransportConfig.forLoopback("client", SECRET));
  private final Path directory;
  private final Map<String, Sizing> sizings;
  private final Map<String, Node> nodes = new HashMap<>();
  private long lastLoadId;
  private long lastRoundId;

  public StorageCluster(Path directory) {
    this(directory, Map.of());
  }

  /** Creates a cluster in which some nodes have a size other than the default. */
  public StorageCluster(Path directory, Map<String, Sizing> sizings) {
    this.sizings = sizings;
    this.directory = directory;
    NODE_IDS.forEach(this::startNode);
  }

  public static List<List<Object>> toRows(Batch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(
            row ->
                Arrays.stream(batch.columns())
                    .map(column -> RandomColumns.getValue(column, row))
                    .toList())
        .toList();
  }

  /** Returns the count of each row, for comparisons that ignore order. */
  public static Map<List<Object>, Integer> countRows(List<List<Object>> rows) {
    Map<List<Object>, Integer> counts = new HashMap<>();
    rows.forEach(row -> counts.merge(row, 1, Integer::sum));
    return counts;
  }

  public static ScanRequest createFullScan(TableVersion table) {
    int[] columns = IntStream.range(0, table.types().size()).toArray();
    return createScan(table, columns, List.of(), Batch.DEFAULT_ROW_COUNT, false);
  }

  /** Returns a scan of all buckets, in which filters and outputs refer to table columns. */
  public static ScanRequest createScan(
      TableVersion table, int[] outputs, List<ScanFilter> filters, int batchRows, boolean cached) {
    int[] buckets = IntStream.range(0, BUCKET_COUNT).toArray();
    int[] columns = IntStream.range(0, table.types().size()).toArray();
    return new ScanRequest(
        table, buckets, columns, filters, outputs, batchRows, cached, new IoAccount());
  }

  public static TableVersion createVersion(TableLayout layout, StoredLoad... loads) {
    return new TableVersion(
        1, "events", layout.getTypes(), List.of(loads), List.of(REPLICAS), BUCKET_COUNT);
  }

  static boolean hasUncommittedBytes(Disk disk) {
    return disk.list(StripedFile.DIRECTORY).stream()
        .map(name -> disk.getRoot().resolve(StripedFile.DIRECTORY, name).toFile())
        .anyMatch(file -> file.getName().endsWith(".tmp") && file.length() > 0);
  }

  public Node getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  void startNode(String nodeId) {
    startNode(nodeId, 2);
  }

  void startNode(String nodeId, int diskCount) {
    List<Disk> disks =
        IntStream.range(0, diskCount)
            .mapToObj(
                diskIndex ->
                    new Disk(
                        directory.resolve(nodeId + diskIndex),
                        Clock.getSystemClock(),
                        TokenBucket.UNLIMITED,
                        nodeId.equals("b") ? SEEK_BYTES : 0))
            .toList();
    Transport transport = new Transport(TransportConfig.forLoopback(nodeId, SECRET));
    Sizing sizing = sizings.getOrDefault(nodeId, new Sizing(MEMORY_BYTES, 1));
    AtomicLong reservedBytes = new AtomicLong();
    BufferCache cache = new BufferCache(bytes -> bytes <= MEMORY_BYTES);
    try {
      Storage storage =
          new Storage(
              transport,
              disks,
              sizing,
              bytes -> {
                reservedBytes.set(bytes);
                return bytes <= sizing.memoryBytes();
              },
              new WriteMemorySources(
                  (bytes, _) -> new WriteMemory.Allocation(bytes, () -> {}),
                  _ -> () -> {},
                  _ -> () -> {},
                  _ -> () -> {}),
              cache,
              new CpuScheduler(1),
              /* needsAdmission= */ false);
      nodes.put(nodeId, new Node(transport, disks, storage, reservedBytes, cache));
    } catch (RuntimeException e) {
      transport.close();
      throw e;
    }
    client.setAddress(nodeId, transport.getAddress());
    nodes.forEach(
        (otherId, other) -> {
          other.transport.setAddress(nodeId, transport.getAddress());
          transport.setAddress(otherId, other.transport.getAddress());
        });
  }

  /** Stops a node as a crash would, without cleaning up its staged rows. */
  public void stopNode(String nodeId) {
    nodes.remove(nodeId).transport.close();
    client.disconnect(nodeId, "it was stopped");
    nodes.values().forEach(node -> node.transport.disconnect(nodeId, "it was stopped"));
  }

  public void restartNode(String nodeId) {
    stopNode(nodeId);
    startNode(nodeId);
  }

  public <R> R call(String nodeId, Request<R> request) {
    return Futures.await(client.call(nodeId, request));
  }

  public LoadTarget createTarget(TableLayout layout) {
    return new LoadTarget(++lastLoadId, 1, "events", layout, REPLICAS);
  }

  public WriteSummary writeRows(LoadTarget target, Batch rows) {
    LoadWriter writer = new LoadWriter(client, target, 1 << 20);
    writer.accept(rows);
    writer.finish();
    return writer.getSummary();
  }

  public SealedSections sealLoad(String nodeId, LoadTarget target, WriteSummary summary) {
    int[] buckets = summary.getBuckets().stream().toArray();
    long[] rowCounts = Arrays.stream(summary.bucketRowCounts()).filter(n -> n > 0).toArray();
    return call(
        nodeId, new SealLoad(target.loadId(), target.layout(), BUCKET_COUNT, buckets, rowCounts));
  }

  public StoredLoad loadRows(TableLayout layout, Batch rows) {
    LoadTarget target = createTarget(layout);
    WriteSummary summary = writeRows(target, rows);
    sealLoad("a", target, summary);
    sealLoad("b", target, summary);
    return describeLoad(target, summary);
  }

  public static StoredLoad describeLoad(LoadTarget target, WriteSummary summary) {
    return new StoredLoad(
        target.loadId(), summary.getRowCount(), summary.getBuckets(), REPLICAS.id(), 0);
  }

  public List<List<Object>> scanRows(String nodeId, ScanRequest request) {
    return readRows(getNode(nodeId).storage.openScan(request), request);
  }

  public static List<List<Object>> readRows(BatchReader reader, ScanRequest request) {
    List<List<Object>> rows = new ArrayList<>();
    try (reader) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        if (batch.rowCount() < 1 || batch.rowCount() > request.batchRowCount()) {
          throw new AssertionError("a batch has " + batch.rowCount() + " rows");
        }
        rows.addAll(toRows(batch));
      }
    }
    return rows;
  }

  /** Begins a maintenance round on a node, and returns its id. */
  public long beginRound(String nodeId) {
    call(nodeId, new BeginRound(++lastRoundId));
    return lastRoundId;
  }

  public void deleteSections(String nodeId, StoredLoad load, int... buckets) {
    call(
        nodeId,
        new DeleteSections(
            beginRound(nodeId), load.loadId(), BucketSet.of(IntStream.of(buckets)), false));
  }

  public Inventory listInventory(String nodeId) {
    return call(nodeId, new ListInventory());
  }

  /** Returns a node's data and staging files, largest first. */
  public List<Path> listFiles(String nodeId) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> directory.relativize(path).toString().matches(nodeId + "\\d/.+/.+"))
          .sorted((left, right) -> Long.compare(right.toFile().length(), left.toFile().length()))
          .toList();
    }
  }

  @Override
  public void close() {
    nodes.values().forEach(node -> node.storage.close());
    nodes.values().forEach(node -> node.transport.close());
    client.close();
  }
}
