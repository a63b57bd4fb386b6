package dev.trivet.optimizer.cost;

import static java.util.Objects.requireNonNull;

import dev.trivet.exchange.RoutePrediction;
import dev.trivet.execution.join.TableBuilder;
import dev.trivet.io.Sizing;
import dev.trivet.io.control.CacheRatios;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.plan.Routing.Owners;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Prices data movement on one cluster under one {@link TaskLayout}. */
public final class CostModel {
  /** Leaves room for estimation errors and for the operators' small allocations. */
  private static final double USABLE_MEMORY_FRACTION = 0.75;

  /** Up to this many workers, an all-to-all exchange has too few messages to matter. */
  private static final int MAX_WORKERS_WITH_FREE_MESSAGES = 16;

  /** A table this small fits in the memory that {@link #USABLE_MEMORY_FRACTION} leaves. */
  private static final double NEGLIGIBLE_MEMORY_FRACTION = 0.01;

  /** The part of an evicted byte's read time that delays a query: journal/buffer-cache.md. */
  private static final double EVICTION_DELAY_FRACTION = 0.1;

  /** Forwarding and decoding this many small blocks costs about as much as one message. */
  private static final double BLOCKS_PER_MESSAGE_COST = 6;

  private static final double UNEVEN_DISK_RATIO = 1.1;
  private static final double QUERY_LATENCY_SECONDS = 0.03;
  private static final double RECEIVER_NANOS_PER_ROW = 100;

  private final TaskLayout layout;
  private final double seekBytes;
  private final CacheRatios bufferCache;
  private final Map<String, Worker> workers = new HashMap<>();
  private final Map<Integer, Tasks> firstTasks = new HashMap<>();
  private final Map<Integer, RoutePrediction> routes = new HashMap<>();
  private final double spareMemoryBytes;
  private final double evictionSecondsPerByte;
  private final double totalCpuCores;
  private final double cpuTimeFactor;
  private final int laneCount;
  private final double memoryLimitBytes;
  private final Sizing smallestWorker;
  private final int broadcastMessageBytes;
  private final int broadcastEdgeCount;
  private final Tasks scanTasks;
  private final Tasks hashTasks;
  private final Tasks everyWorker;
  private final double scanSecondsPerByte;

  public CostModel(ClusterResources resources, TaskLayout layout) {
    this.layout = layout;
    seekBytes = resources.seekBytes();
    bufferCache = resources.bufferCache();
    resources.workers().forEach(worker -> workers.put(worker.nodeId(), worker));
    totalCpuCores = resources.workers().stream().mapToDouble(Worker::cpuCores).sum();
    cpuTimeFactor = resources.cpuTimeFactor();
    spareMemoryBytes = resources.spareMemoryBytes();
    evictionSecondsPerByte = EVICTION_DELAY_FRACTION / findMedianRate(Worker::diskBytesPerSecond);
    laneCount = resources.workers().stream().mapToInt(Worker::laneCount).max().orElseThrow();
    memoryLimitBytes =
        USABLE_MEMORY_FRACTION
            * resources.workers().stream().mapToDouble(Worker::memoryBytes).min().orElseThrow();
    Worker smallest =
        Collections.min(resources.workers(), Comparator.comparingLong(Worker::memoryBytes));
    smallestWorker = new Sizing(smallest.memoryBytes(), smallest.laneCount());
    broadcastMessageBytes =
        RoutePrediction.predictBroadcast(smallestWorker, workers.size()).messageBytes();
    broadcastEdgeCount = RoutePrediction.countBroadcastEdges(workers.size());
    scanTasks = createTasks(Owners.SCAN_TASKS, layout.getTaskCount(), layout.scanTasks());
    hashTasks = createTasks(Owners.HASH_TASKS, layout.getTaskCount(), layout.hashTasks());
    scanSecondsPerByte = findHighestLoad(computeReadShares(), Worker::diskBytesPerSecond);
    everyWorker =
        new Tasks(
            Owners.FIRST_TASKS,
            workers.size(),
            1 / findLowestRate(Worker::diskBytesPerSecond),
            1 / findLowestRate(Worker::linkBytesPerSecond),
            cpuTimeFactor / findLowestRate(Worker::cpuCores),
            1);
  }

  /** Returns the memory that a plan may use on each worker. */
  public double getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  /** Returns the time that queries lose if a plan of {@code peakBytes} evicts cached blocks. */
  public double getEvictionSeconds(double peakBytes) {
    return Math.max(0, peakBytes - spareMemoryBytes) * evictionSecondsPerByte;
  }

  /** Returns the most keys of a runtime filter, with room for estimation errors. */
  public double getMaxFilterKeyCount() {
    return USABLE_MEMORY_FRACTION * Sizing.getMaxFilterKeyCount(smallestWorker.memoryBytes());
  }

  Sizing getSmallestWorker() {
    return smallestWorker;
  }

  public TaskLayout getLayout() {
    return layout;
  }

  /** Returns the part of {@code bytes} that fits on a worker beside {@code usedBytes}. */
  public double getResidentFraction(double usedBytes, double bytes) {
    return isNegligibleMemory(bytes) ? 1 : Math.clamp((memoryLimitBytes - usedBytes) / bytes, 0, 1);
  }

  /** Returns whether {@code bytes} fit on a worker beside any plan. */
  public boolean isNegligibleMemory(double bytes) {
    return bytes <= NEGLIGIBLE_MEMORY_FRACTION * memoryLimitBytes;
  }

  /**
   * Returns the size of the largest hash table of {@code rows} that a worker can build beside
   * {@code usedBytes}. Building it briefly needs scratch memory, which may exceed the limit for
   * plans but not the worker's memory.
   */
  public double getTableCapacityBytes(double usedBytes, RowSize rows) {
    double freeBytes = Math.max(1, memoryLimitBytes - usedBytes);
    long scratchBytes =
        TableBuilder.getScratchBytes(
            (long) (freeBytes * rows.getTableWordCount() / rows.getTableBytes()),
            smallestWorker.laneCount(),
            Sizing.getTablePageBytes(smallestWorker.memoryBytes()));
    double buildCapacity =
        (smallestWorker.memoryBytes() - usedBytes) * freeBytes / (freeBytes + scratchBytes);
    return Math.max(
        NEGLIGIBLE_MEMORY_FRACTION * memoryLimitBytes,
        Math.min(memoryLimitBytes - usedBytes, buildCapacity));
  }

  /** Returns the time to start a query and to bring its {@code result} to the coordinator. */
  public double getDeliverySeconds(RowSize result) {
    return QUERY_LATENCY_SECONDS + result.getEncodedBytes() * getSingleTask().linkSecondsPerByte();
  }

  /** Converts the busiest worker's CPU time to that of all workers, by {@link CpuCosts}. */
  public double getNominalCpuSeconds(Work work) {
    return work.cpuSeconds() / hashTasks.cpuFactor();
  }

  /** Converts the busiest workers' {@code work} to that of an equal share at the median rates. */
  public Work getMedianWorkerDemand(Work work) {
    // Shares that relied on the cache would move buckets away from the workers that cache them.
    double diskSeconds =
        work.diskSeconds()
            / (1 - bufferCache.hitRatio())
            / scanSecondsPerByte
            / findMedianRate(Worker::diskBytesPerSecond);
    double linkSeconds =
        work.getNetworkSeconds()
            / hashTasks.linkSecondsPerByte()
            / findMedianRate(Worker::linkBytesPerSecond);
    double cpuSeconds =
        cpuTimeFactor * getNominalCpuSeconds(work) / findMedianRate(Worker::cpuCores);
    return new Work(diskSeconds, linkSeconds, linkSeconds, cpuSeconds + QUERY_LATENCY_SECONDS)
        .multiply(1.0 / workers.size());
  }

  public CacheRatios getBufferCache() {
    return bufferCache;
  }

  /** Returns whether bytes take clearly longer on the hash tasks' disks than in a scan. */
  public boolean hasUnevenHashTaskDisks() {
    return hashTasks.diskSecondsPerByte() > UNEVEN_DISK_RATIO * scanSecondsPerByte;
  }

  /** Returns the work of reading {@code bytes} of a table, of which other replicas serve some. */
  public Work getScanDiskWork(double bytes) {
    return new Work(bytes * scanSecondsPerByte, 0, 0, 0);
  }

  /**
   * Returns the bytes that the disks could read in the time of a scan's seeks. Each worker seeks to
   * each column of each load. Then it seeks to each section's pages, or reads through what it skips
   * if that is less, and ends a run only after many seek times.
   *
   * @param columnBytes the stored bytes of the scan's columns, of which it needs {@code readBytes}
   */
  public double getScanSeekBytes(
      List<StoredLoad> loads, int columnCount, double columnBytes, double readBytes) {
    double fileCount = 0;
    double sectionCount = 0;
    for (StoredLoad load : loads) {
      fileCount += Math.min(workers.size(), load.buckets().size());
      sectionCount += load.buckets().size();
    }
    double gapBytes = Math.min((sectionCount - fileCount) * columnCount * seekBytes, columnBytes);
    return Math.max(
        fileCount * columnCount * seekBytes + gapBytes,
        seekBytes > 0 ? readBytes / DiskRates.SEEKS_PER_RUN : 0);
  }

  public int getBucketCount() {
    return layout.scanTasks().length;
  }

  public Tasks getScanTasks() {
    return scanTasks;
  }

  public Tasks getHashTasks() {
    return hashTasks;
  }

  public Tasks getSingleTask() {
    return getFirstTasks(1);
  }

  /** Returns the factors for work that every worker does in full, as on a replicated build side. */
  public Tasks getEveryWorker() {
    return everyWorker;
  }

  /**
   * Returns the tasks that should receive a repartitioning of {@code bytes} and process {@code
   * rowCount} rows. With n of them, the work takes W / n and the messages take M n, so the sum is
   * least at the square root of W / M.
   */
  public Tasks chooseReceivers(double bytes, double rowCount) {
    if (workers.size() <= MAX_WORKERS_WITH_FREE_MESSAGES) {
      return hashTasks;
    }
    Tasks single = getSingleTask();
    double workSeconds =
        bytes * single.linkSecondsPerByte()
            + single.getCpuWork(rowCount * RECEIVER_NANOS_PER_ROW).cpuSeconds();
    double secondsPerReceiver =
        hashTasks.getCpuWork(workers.size() * CpuCosts.MESSAGE_NANOS).cpuSeconds();
    double taskCount = Math.sqrt(workSeconds / secondsPerReceiver);
    return 4 * taskCount > workers.size() || taskCount > getMaxDirectReceiverCount() / 2
        ? hashTasks
        : getFirstTasks(Integer.highestOneBit((int) Math.max(1, 1.5 * taskCount)));
  }

  /**
   * Returns {@code tasks} when one of them also has {@code fraction} of all rows, for one frequent
   * key.
   */
  public Tasks addSkew(Tasks tasks, double fraction) {
    if (fraction * tasks.taskCount() < 0.05 || tasks.isSingle()) {
      return tasks;
    }
    Tasks single = getSingleTask();
    double rest = 1 - fraction;
    return new Tasks(
        tasks.owners(),
        tasks.taskCount(),
        tasks.diskSecondsPerByte() * rest + single.diskSecondsPerByte() * fraction,
        tasks.linkSecondsPerByte() * rest + single.linkSecondsPerByte() * fraction,
        tasks.cpuFactor() * rest + single.cpuFactor() * fraction,
        tasks.memoryFactor() * rest + fraction);
  }

  /** Returns the most lanes that a task has. */
  public int getLaneCount() {
    return laneCount;
  }

  /**
   * Returns the CPU time that takes as long on {@code tasks} as {@code nanos} does if one lane has
   * to spend {@code fraction} of it.
   */
  public double addLaneSkew(double nanos, double fraction, Tasks tasks) {
    return nanos * Math.max(1, fraction * cpuTimeFactor / tasks.cpuFactor());
  }

  /** Returns the work of a repartitioning that grows with its rows. */
  public Work getRepartitionWork(RowSize rows, Tasks senders, Tasks receivers) {
    RoutePrediction route = predictRoute(receivers.taskCount());
    double remoteBytes = route.hopCount() * rows.getEncodedBytes() * (1 - 1.0 / workers.size());
    double messageNanos = remoteBytes / route.messageBytes() * CpuCosts.MESSAGE_NANOS / 2;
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
  public Work getMessageWork(Tasks senders, Tasks receivers) {
    double pairCount =
        (double) Math.min(senders.taskCount(), workers.size())
            * Math.min(
                Math.min(receivers.taskCount(), workers.size()), getMaxDirectReceiverCount());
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
    // A relay merges the workers' last blocks into one message and one credit for each edge.
    double lastMessageCount =
        Math.min(workers.size(), 2 * broadcastEdgeCount + workers.size() / BLOCKS_PER_MESSAGE_COST);
    double messageCount =
        2 + Math.min(lastMessageCount, remoteBytes / 1024) + remoteBytes / broadcastMessageBytes;
    Work cpuWork =
        everyWorker.getCpuWork(
            CpuCosts.getTransferNanos(rows) + messageCount * CpuCosts.MESSAGE_NANOS);
    return new Work(0, linkSeconds, linkSeconds, cpuWork.cpuSeconds());
  }

  /**
   * Returns the work of writing {@code rows} to the disks of {@code tasks}, or of reading them
   * back.
   */
  public static Work getFileWork(RowSize rows, Tasks tasks) {
    return tasks
        .getDiskWork(rows.getEncodedBytes())
        .add(tasks.getCpuWork(CpuCosts.getTransferNanos(rows)));
  }

  /**
   * Returns the receivers beyond which all rows take the grid: twice a worker's neighbors in it.
   */
  private double getMaxDirectReceiverCount() {
    return predictRoute(workers.size()).hopCount() == 1
        ? Double.POSITIVE_INFINITY
        : 4 * Math.sqrt(workers.size());
  }

  private RoutePrediction predictRoute(int targetCount) {
    return routes.computeIfAbsent(
        targetCount,
        _ ->
            RoutePrediction.predictRepartition(
                smallestWorker,
                workers.size(),
                targetCount,
                ExecutionOptions.DEFAULT_MIN_DIRECT_BLOCK_BYTES));
  }

  private Tasks getFirstTasks(int taskCount) {
    return firstTasks.computeIfAbsent(
        taskCount,
        _ -> createTasks(Owners.FIRST_TASKS, taskCount, IntStream.range(0, taskCount).toArray()));
  }

  private Tasks createTasks(Owners owners, int taskCount, int[] bucketTasks) {
    double[] taskShares = new double[layout.getTaskCount()];
    for (int task : bucketTasks) {
      taskShares[task] += 1.0 / bucketTasks.length;
    }
    Map<String, Double> workerShares = new HashMap<>();
    double cpuFactor = 0;
    for (int task = 0; task < taskShares.length; task++) {
      Worker worker = requireNonNull(workers.get(layout.taskNodeIds().get(task)));
      workerShares.merge(worker.nodeId(), taskShares[task], Double::sum);
      // While few tasks run, they can use the cores that the others leave idle on a shared host.
      double taskCores =
          taskCount < taskShares.length ? totalCpuCores / taskCount : worker.cpuCores();
      cpuFactor = Math.max(cpuFactor, taskShares[task] / Math.min(worker.laneCount(), taskCores));
    }
    return new Tasks(
        owners,
        taskCount,
        findHighestLoad(workerShares, Worker::diskBytesPerSecond),
        findHighestLoad(workerShares, Worker::linkBytesPerSecond),
        cpuTimeFactor * cpuFactor,
        findHighestLoad(workerShares, _ -> 1));
  }

  /** Returns each worker's part of a table's disk reads. */
  private Map<String, Double> computeReadShares() {
    Map<String, Double> shares = new HashMap<>();
    for (int task : layout.scanTasks()) {
      shares.merge(layout.taskNodeIds().get(task), 1.0 / getBucketCount(), Double::sum);
    }
    for (ReplicaShare share : layout.replicaShares()) {
      double movedShare = share.fraction() / getBucketCount();
      shares.merge(
          layout.taskNodeIds().get(layout.scanTasks()[share.bucket()]), -movedShare, Double::sum);
      shares.merge(share.nodeId(), movedShare, Double::sum);
    }
    return shares;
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
