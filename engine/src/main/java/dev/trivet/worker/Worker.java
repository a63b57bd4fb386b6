package dev.trivet.worker;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.exchange.ExchangeService;
import dev.trivet.execution.MemoryPool;
import dev.trivet.io.Clock;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskGuard;
import dev.trivet.node.FileSystemId;
import dev.trivet.node.MembershipAgent;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.GetWorkerUsage;
import dev.trivet.node.NodeMessages.LoadSpace;
import dev.trivet.node.NodeMessages.MeasureLoads;
import dev.trivet.node.NodeMessages.WorkerUsage;
import dev.trivet.node.NodeProcess;
import dev.trivet.node.OomKillMonitor;
import dev.trivet.node.RateService;
import dev.trivet.storage.Storage;
import dev.trivet.storage.file.WriteMemory.Allocation;
import dev.trivet.storage.file.WriteMemorySources;
import dev.trivet.storage.scan.BufferCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A running worker: stores buckets and runs fragments. Several can share one JVM. */
public final class Worker implements AutoCloseable {
  private static final Duration MEMORY_WAIT_TIMEOUT = Duration.ofSeconds(10);

  /** Exceeds {@link #MEMORY_WAIT_TIMEOUT}, so that a load first preempts a large query. */
  private static final Duration MARGIN_WAIT_TIMEOUT = Duration.ofSeconds(15);

  /** The heap exceeds the pool by at least 15% and 100 MB, and {@link CopyMemory} takes 1/15. */
  private static final double FILE_MARGIN_FRACTION = 0.08;

  private static final long BUFFER_MARGIN_BYTES = 32 << 20;

  private final Node node;
  private final MemoryPreemptor preemptor;
  private final Storage storage;
  private final FragmentService fragments;

  private Worker(
      Node node, @Nullable NodeRates fixedRates, Function<Path, String> readFileSystemId) {
    this.node = node;
    NodeConfig config = node.getConfig();
    Transport transport = node.getTransport();
    CpuScheduler cpu = new CpuScheduler(config.laneCount());
    MemoryPool memoryPool = new MemoryPool(config.memoryBytes());
    BufferCache cache = new BufferCache(memoryPool::tryResizeCache);
    memoryPool.setReclaimer(cache::evictBytes);
    memoryPool.setOptionalReclaimer(cache::evictPackedBytes);
    RateService rates = new RateService(node, fixedRates, cache::getRatios);
    preemptor =
        new MemoryPreemptor(
            MEMORY_WAIT_TIMEOUT, new LoadDemand(Clock.getSystemClock(), MEMORY_WAIT_TIMEOUT));
    WriteMargin margin = new WriteMargin(memoryPool, Clock.getSystemClock(), MARGIN_WAIT_TIMEOUT);
    WriteMargin.Part filePart =
        new WriteMargin.Part((long) (config.memoryBytes() * FILE_MARGIN_FRACTION));
    storage =
        node.addService(
            new Storage(
                transport,
                node.getDisks(),
                config.getSizing(),
                memoryPool.createReservation()::tryResize,
                new WriteMemorySources(
                    (bytes, minBytes) ->
                        awaitWriteMemory(memoryPool, margin, filePart, bytes, minBytes),
                    createMemorySource(memoryPool, margin, BUFFER_MARGIN_BYTES),
                    new CopyMemory(memoryPool)::awaitMemory,
                    createMemorySource(memoryPool, margin, BUFFER_MARGIN_BYTES)),
                cache,
                cpu,
                /* needsAdmission= */ true));
    DiskGuard diskGuard = node.addService(new DiskGuard(node, storage, readFileSystemId));
    storage.setDiskCheck(diskGuard);
    node.getDisks().forEach(Disk::enableSpaceReserve);
    // Closes before the disk guard, which the writes need.
    AutoCloseable _ = node.addService(storage::saveStagedRows);
    ExchangeService exchanges = new ExchangeService(transport, config.getSizing());
    fragments =
        node.addService(
            new FragmentService(
                transport,
                node.getClock(),
                node.getDisks(),
                storage,
                exchanges,
                memoryPool,
                preemptor,
                cpu,
                rates,
                config.getSizing()));
    transport.register(
        GetWorkerUsage.class,
        _ ->
            new WorkerUsage(
                fragments.getQueryCount(),
                fragments.getTemporaryBytes(),
                memoryPool.getReservedBytes() - fragments.tableCopyCache.getUsedBytes()));
    transport.register(
        MeasureLoads.class,
        request -> new LoadSpace(storage.sumLoadBytes(request.loadIds()), storage.getFreeBytes()));
    // Last, because the first heartbeat invites requests to every other service.
    node.addService(
        new MembershipAgent(
            node,
            rates,
            storage.getHistoryFile(),
            diskGuard,
            storage.getRoundFence(),
            exchanges,
            storage::hasWritableDisk));
  }

  /** Runs the worker that the TOML file {@code arguments[0]} configures. */
  public static void main(String[] arguments) {
    NodeProcess.runNode(
        arguments,
        config -> start(config, null, FileSystemId::readId, OomKillMonitor::startMonitor).node);
  }

  /**
   * Starts a worker and returns before it has registered.
   *
   * @param fixedRates rates to report in place of a calibration, or null to measure them
   */
  public static Worker start(NodeConfig config, @Nullable NodeRates fixedRates) {
    return start(config, fixedRates, FileSystemId::readId);
  }

  /**
   * Like the other {@code start}, with {@code readFileSystemId} in place of {@link FileSystemId}.
   */
  public static Worker start(
      NodeConfig config, @Nullable NodeRates fixedRates, Function<Path, String> readFileSystemId) {
    return start(config, fixedRates, readFileSystemId, _ -> {});
  }

  private static Worker start(
      NodeConfig config,
      @Nullable NodeRates fixedRates,
      Function<Path, String> readFileSystemId,
      Consumer<Node> startProcessServices) {
    if (config.coordinatorOptions() != null) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "node_id = \"%s\" is listed in coordinators; expected the id of a worker"
              .formatted(config.getNodeId()));
    }
    return Node.assemble(
        config,
        node -> {
          startProcessServices.accept(node);
          return new Worker(node, fixedRates, readFileSystemId);
        });
  }

  private LongFunction<Runnable> createMemorySource(
      MemoryPool pool, WriteMargin margin, long marginBytes) {
    WriteMargin.Part part = new WriteMargin.Part(marginBytes);
    return bytes -> awaitWriteMemory(pool, margin, part, bytes, bytes).release();
  }

  /** Reserves {@code bytes}, or at least {@code minBytes}, for writing a file. */
  private Allocation awaitWriteMemory(
      MemoryPool pool, WriteMargin margin, WriteMargin.Part part, long bytes, long minBytes) {
    Allocation allocation = margin.awaitMemory(part, bytes, minBytes, this::reportMemoryWait);
    if (pool.fitsBesideQueries(bytes) || storage.getLongestClientSealNanos() == 0) {
      return allocation;
    }
    preemptor.loadDemand.beginWrite();
    return new Allocation(
        allocation.bytes(),
        () -> {
          allocation.release().run();
          preemptor.loadDemand.endWrite();
        });
  }

  /** A compaction may wait, unless a load does too, perhaps for the encoder that it holds. */
  private void reportMemoryWait(long waitNanos) {
    preemptor.reportWait(Math.min(waitNanos, storage.getLongestClientSealNanos()));
  }

  public Node getNode() {
    return node;
  }

  public FragmentService getFragments() {
    return fragments;
  }

  public Storage getStorage() {
    return storage;
  }

  @Override
  public void close() {
    node.close();
  }
}
