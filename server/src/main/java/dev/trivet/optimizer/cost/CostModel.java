package dev.trivet.optimizer.cost;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.LaneLayout;
import dev.trivet.plan.Routing;
import dev.trivet.plan.Routing.Owners;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Prices data movement on one cluster under one {@link LaneLayout}. */
public final class CostModel {
  /** Leaves room for estimation errors and for the operators' small allocations. */
  private static final double USABLE_MEMORY_FRACTION = 0.75;

  /** Up to this many workers, an all-to-all exchange has too few messages to matter. */
  private static final int MAX_WORKERS_WITH_FREE_MESSAGES = 16;

  /** A table this small fits in the memory that {@link #USABLE_MEMORY_FRACTION} leaves. */
  private static final double NEGLIGIBLE_MEMORY_FRACTION = 0.01;

  private static final double UNEVEN_DISK_RATIO = 1.1;
  private static final double QUERY_LATENCY_SECONDS = 0.03;
  private static final double BYTES_PER_MESSAGE = 32 * 1024;
  private static final double RECEIVER_NANOS_PER_ROW = 100;

  private final LaneLayout layout;
  private final Map<String, Worker> workers = new HashMap<>();
  private final Map<Integer, Lanes> firstLanes = new HashMap<>();
  private final double totalCpuCores;
  private final double cpuTimeFactor;
  private final double memoryLimitBytes;
  private final Lanes scanLanes;
  private final Lanes hashLanes;
  private final Lanes everyWorker;

  public CostModel(ClusterResources resources, LaneLayout layout) {
    this.layout = layout;
    resources.workers().forEach(worker -> workers.put(worker.nodeId(), worker));
    totalCpuCores = resources.workers().stream().mapToDouble(Worker::cpuCores).sum();
    cpuTimeFactor = resources.cpuTimeFactor();
    memoryLimitBytes =
        USABLE_MEMORY_FRACTION
            * resources.workers().stream().mapToDouble(Worker::memoryBytes).min().orElseThrow();
    scanLanes = createLanes(Owners.SCAN_LANES, layout.getLaneCount(), layout.scanLanes());
    hashLanes = createLanes(Owners.HASH_LANES, layout.getLaneCount(), layout.hashLanes());
    everyWorker =
        new Lanes(
            Owners.FIRST_LANES,
            workers.size(),
            1 / findLowestRate(Worker::diskBytesPerSecond),
            1 / findLowestRate(Worker::linkBytesPerSecond),
            cpuTimeFactor / findLowestRate(worker -> Math.min(1, worker.cpuCores())),
            1);
  }

  /** Returns the memory that a plan may use on each worker. */
  public double getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  public LaneLayout getLayout() {
    return layout;
  }

  /** Returns the part of {@code bytes} that fits on a worker beside {@code usedBytes}. */
  public double getResidentFraction(double usedBytes, double bytes) {
    boolean isNegligible = bytes <= NEGLIGIBLE_MEMORY_FRACTION * memoryLimitBytes;
    return isNegligible ? 1 : Math.clamp((memoryLimitBytes - usedBytes) / bytes, 0, 1);
  }

  /**
   * Returns the size of the largest hash table of {@code rows} that a worker can build beside
   * {@code usedBytes}. Building it briefly needs a second copy of the rows, which may exceed the
   * limit for plans but not the worker's memory.
   */
  public double getTableCapacityBytes(double usedBytes, RowSize rows) {
    double buildCapacity =
        (memoryLimitBytes / USABLE_MEMORY_FRACTION - usedBytes)
            * rows.getTableBytes()
            / rows.getBuildPeakBytes();
    return Math.max(
        NEGLIGIBLE_MEMORY_FRACTION * memoryLimitBytes,
        Math.min(memoryLimitBytes - usedBytes, buildCapacity));
  }

  /** Returns the time to start a query and to bring its {@code result} to the coordinator. */
  public double getDeliverySeconds(RowSize result) {
    return QUERY_LATENCY_SECONDS + result.getEncodedBytes() * getSingleLane().linkSecondsPerByte();
  }

  /** Converts the busiest worker's CPU time to that of all workers, by {@link CpuCosts}. */
  public double getNominalCpuSeconds(Work work) {
    return work.cpuSeconds() / hashLanes.cpuFactor();
  }

  /** Converts the busiest workers' {@code work} to that of an equal share at the median rates. */
  public Work getMedianWorkerDemand(Work work) {
    double diskSeconds =
        work.diskSeconds()
            / scanLanes.diskSecondsPerByte()
            / findMedianRate(Worker::diskBytesPerSecond);
    double linkSeconds =
        work.getNetworkSeconds()
            / hashLanes.linkSecondsPerByte()
            / findMedianRate(Worker::linkBytesPerSecond);
    double cpuSeconds =
        cpuTimeFactor * getNominalCpuSeconds(work) / findMedianRate(Worker::cpuCores);
    return new Work(diskSeconds, linkSeconds, linkSeconds, cpuSeconds + QUERY_LATENCY_SECONDS)
        .multiply(1.0 / workers.size());
  }

  /** Returns whether bytes take clearly longer on the hash lanes' disks than on the scan lanes'. */
  public boolean hasUnevenHashLaneDisks() {
    return hashLanes.diskSecondsPerByte() > UNEVEN_DISK_RATIO * scanLanes.diskSecondsPerByte();
  }

  public int getBucketCount() {
    return layout.scanLanes().length;
  }

  public Lanes getScanLanes() {
    return scanLanes;
  }

  public Lanes getHashLanes() {
    return hashLanes;
  }

  public Lanes getSingleLane() {
    return getFirstLanes(1);
  }

  /** Returns the factors for work that every worker does in full, as on a replicated build side. */
  public Lanes getEveryWorker() {
    return everyWorker;
  }

  /**
   * Returns the lanes that should receive a repartitioning of {@code bytes} and process {@code
   * rowCount} rows. With n of them, the work takes W / n and the messages take M n, so the sum is
   * least at the square root of W / M.
   */
  public Lanes chooseReceivers(double bytes, double rowCount) {
    if (workers.size() <= MAX_WORKERS_WITH_FREE_MESSAGES) {
      return hashLanes;
    }
    Lanes single = getSingleLane();
    double workSeconds =
        bytes * single.linkSecondsPerByte()
            + single.getCpuWork(rowCount * RECEIVER_NANOS_PER_ROW).cpuSeconds();
    double secondsPerReceiver =
        hashLanes.getCpuWork(workers.size() * CpuCosts.MESSAGE_NANOS).cpuSeconds();
    double laneCount = Math.sqrt(workSeconds / secondsPerReceiver);
    return 4 * laneCount > workers.size() || laneCount > getMaxDirectReceiverCount() / 2
        ? hashLanes
        : getFirstLanes(Integer.highestOneBit((int) Math.max(1, 1.5 * laneCount)));
  }

  /**
   * Returns {@code lanes} when one of them also has {@code fraction} of all rows, for one frequent
   * key.
   */
  public Lanes addSkew(Lanes lanes, double fraction) {
    if (fraction * lanes.laneCount() < 0.05 || lanes.isSingle()) {
      return lanes;
    }
    Lanes single = getSingleLane();
    double rest = 1 - fraction;
    return new Lanes(
        lanes.owners(),
        lanes.laneCount(),
        lanes.diskSecondsPerByte() * rest + single.diskSecondsPerByte() * fraction,
        lanes.linkSecondsPerByte() * rest + single.linkSecondsPerByte() * fraction,
        lanes.cpuFactor() * rest + single.cpuFactor() * fraction,
        lanes.memoryFactor() * rest + fraction);
  }

  /** Returns the work of a repartitioning that grows with its rows. */
  public Work getRepartitionWork(RowSize rows, Lanes senders, Lanes receivers) {
    int hopCount = receivers.laneCount() > getMaxDirectReceiverCount() ? 2 : 1;
    double remoteBytes = hopCount * rows.getEncodedBytes() * (1 - 1.0 / workers.size());
    double messageNanos = remoteBytes / BYTES_PER_MESSAGE * CpuCosts.MESSAGE_NANOS / 2;
    double cpuNanos =
        (CpuCosts.getSendNanos(rows) + messageNanos) * senders.cpuFactor()
            + (CpuCosts.getTransferNanos(rows) + messageNanos) * receivers.cpuFactor();
    return new Work(
        0,
        remoteBytes * senders.linkSecondsPerByte(),
        remoteBytes * receivers.linkSecondsPerByte(),
        cpuNanos * 1e-9);
  }

  /**
   * Returns the work of one message from each sending worker to each receiving one, or of the fewer
   * that two hops need.
   */
  public Work getMessageWork(Lanes senders, Lanes receivers) {
    double pairCount =
        (double) Math.min(senders.laneCount(), workers.size())
            * Math.min(
                Math.min(receivers.laneCount(), workers.size()), getMaxDirectReceiverCount());
    return Work.ofCpu(
        pairCount
            * CpuCosts.MESSAGE_NANOS
            * 1e-9
            * (senders.cpuFactor() + receivers.cpuFactor())
            / 2);
  }

  /**
   * Returns the work of an all-gather, in which every link carries all rows once in each direction.
   */
  public Work getBroadcastWork(RowSize rows) {
    double remoteBytes = rows.getEncodedBytes() * (1 - 1.0 / workers.size());
    double linkSeconds = remoteBytes * everyWorker.linkSecondsPerByte();
    double messageCount =
        2 + Math.min(workers.size(), remoteBytes / 1024) + remoteBytes / BYTES_PER_MESSAGE;
    Work cpuWork =
        everyWorker.getCpuWork(
            CpuCosts.getTransferNanos(rows) + messageCount * CpuCosts.MESSAGE_NANOS);
    return new Work(0, linkSeconds, linkSeconds, cpuWork.cpuSeconds());
  }

  /**
   * Returns the work of writing {@code rows} to the disks of {@code lanes}, or of reading them
   * back.
   */
  public static Work getFileWork(RowSize rows, Lanes lanes) {
    return lanes
        .getDiskWork(rows.getEncodedBytes())
        .add(lanes.getCpuWork(CpuCosts.getTransferNanos(rows)));
  }

  /**
   * Returns the receivers beyond which all rows take the grid: twice a worker's neighbors in it.
   */
  private double getMaxDirectReceiverCount() {
    return workers.size() <= Routing.MAX_MESH_WORKER_COUNT
        ? Double.POSITIVE_INFINITY
        : 4 * Math.sqrt(workers.size());
  }

  private Lanes getFirstLanes(int laneCount) {
    return firstLanes.computeIfAbsent(
        laneCount,
        _ -> createLanes(Owners.FIRST_LANES, laneCount, IntStream.range(0, laneCount).toArray()));
  }

  private Lanes createLanes(Owners owners, int laneCount, int[] bucketLanes) {
    double[] laneShares = new double[layout.getLaneCount()];
    for (int lane : bucketLanes) {
      laneShares[lane] += 1.0 / bucketLanes.length;
    }
    Map<String, Double> workerShares = new HashMap<>();
    double cpuFactor = 0;
    for (int lane = 0; lane < laneShares.length; lane++) {
      Worker worker = requireNonNull(workers.get(layout.laneNodeIds().get(lane)));
      workerShares.merge(worker.nodeId(), laneShares[lane], Double::sum);
      // A lane is one thread. While few lanes run, they can use the cores that the others leave
      // idle.
      double laneCores =
          laneCount < laneShares.length
              ? totalCpuCores / laneCount
              : worker.cpuCores() / worker.laneCount();
      cpuFactor = Math.max(cpuFactor, laneShares[lane] / Math.min(1, laneCores));
    }
    return new Lanes(
        owners,
        laneCount,
        findHighestLoad(workerShares, Worker::diskBytesPerSecond),
        findHighestLoad(workerShares, Worker::linkBytesPerSecond),
        cpuTimeFactor * cpuFactor,
        findHighestLoad(workerShares, _ -> 1));
  }

  private double findHighestLoad(Map<String, Double> workerShares, ToDoubleFunction<Worker> rate) {
    return workers.values().stream()
        .mapToDouble(
            worker -> workerShares.getOrDefault(worker.nodeId(), 0.0) / rate.applyAsDouble(worker))
        .max()
        .orElseThrow();
  }

  private double findMedianRate(ToDoubleFunction<Worker> rate) {
    return NodeWeights.findMedianRate(workers.values(), rate);
  }

  private double findLowestRate(ToDoubleFunction<Worker> rate) {
    return workers.values().stream().mapToDouble(rate).min().orElseThrow();
  }
}
