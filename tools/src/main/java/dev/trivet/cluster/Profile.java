package dev.trivet.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.node.TomlTable;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hardware that a local cluster stands in for.
 *
 * @param timeFactor the seconds at full size that one measured second stands for
 * @param rackCount 0 if the nodes have no rack
 * @param cpuSpeeds null if all cores have their full speed
 */
public record Profile(
    double timeFactor,
    int coordinatorCount,
    List<WorkerGroup> workerGroups,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int rackCount,
    @Nullable CpuSpeeds cpuSpeeds) {
  /** A small unthrottled cluster. */
  public static final Profile DEFAULT =
      new Profile(1, 3, List.of(new WorkerGroup(3, 1, Throttles.NONE, 512_000_000)));

  static final int MAX_COORDINATOR_COUNT = 9;
  static final int MAX_WORKER_COUNT = 2000;
  private static final int MAX_DISK_COUNT = 64;
  private static final int MAX_CORE_COUNT = 256;
  private static final long MIN_MEMORY_BYTES = 1 << 20;

  /**
   * Workers that are alike.
   *
   * @param coreCount the cores that each has for itself; 0 if they share their host's
   */
  public record WorkerGroup(
      int count,
      int diskCount,
      Throttles throttles,
      long memoryBytes,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int coreCount) {
    public WorkerGroup(int count, int diskCount, Throttles throttles, long memoryBytes) {
      this(count, diskCount, throttles, memoryBytes, 0);
    }

    private WorkerGroup withCount(int newCount) {
      return new WorkerGroup(newCount, diskCount, throttles, memoryBytes, coreCount);
    }

    private static WorkerGroup read(TomlTable table) {
      return new WorkerGroup(
          (int) table.getLong("count", 1, MAX_WORKER_COUNT),
          (int) table.getLong("disk_count", 1, MAX_DISK_COUNT, 1),
          Throttles.read(table),
          table.getLong("memory_bytes", MIN_MEMORY_BYTES, Long.MAX_VALUE),
          (int) table.getLong("core_count", 1, MAX_CORE_COUNT, 0));
    }
  }

  public Profile(double timeFactor, int coordinatorCount, List<WorkerGroup> workerGroups) {
    this(timeFactor, coordinatorCount, workerGroups, 0, null);
  }

  /** Reads a TOML file like those in workload/profiles. */
  public static Profile read(Path file) {
    TomlTable table = TomlTable.read(file);
    Profile profile =
        new Profile(
            table.getDouble("time_factor", 1, 1),
            (int) table.getLong("coordinator_count", 1, MAX_COORDINATOR_COUNT, 3),
            table.getTables("workers").stream().map(WorkerGroup::read).toList(),
            (int) table.getLong("rack_count", 1, MAX_WORKER_COUNT, 0),
            table.hasKey("cpu_speeds") ? CpuSpeeds.read(table.getTable("cpu_speeds")) : null);
    table.rejectUnknownKeys();
    if (profile.getWorkerCount() > MAX_WORKER_COUNT) {
      throw table.createError("workers", "at most " + MAX_WORKER_COUNT + " workers in all");
    }
    boolean needsCores = profile.getPinnedCoreCount() > 0 || profile.cpuSpeeds != null;
    if (needsCores && profile.workerGroups.stream().anyMatch(group -> group.coreCount == 0)) {
      throw table.createError(
          "workers", "a core_count in every group, because another group or cpu_speeds needs one");
    }
    return profile;
  }

  /** Returns the cores that the workers have for themselves in all; 0 if they share cores. */
  public int getPinnedCoreCount() {
    return workerGroups.stream().mapToInt(group -> group.count * group.coreCount).sum();
  }

  /** Returns the mean speed of the workers' cores from {@code start} to {@code end}, up to 1. */
  public double computeMeanCpuSpeed(Instant start, Instant end) {
    if (cpuSpeeds == null) {
      return 1;
    }
    List<WorkerGroup> workers = getWorkers();
    return IntStream.range(0, workers.size())
            .mapToDouble(
                index ->
                    workers.get(index).coreCount * cpuSpeeds.computeMeanSpeed(index, start, end))
            .sum()
        / getPinnedCoreCount();
  }

  public int getWorkerCount() {
    return workerGroups.stream().mapToInt(WorkerGroup::count).sum();
  }

  /** Returns this profile with {@code workerCount} workers, in groups of the same proportions. */
  public Profile withWorkerCount(int workerCount) {
    if (workerCount < 1 || workerCount > MAX_WORKER_COUNT) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the worker count is " + workerCount + "; expected 1 to " + MAX_WORKER_COUNT);
    }
    List<WorkerGroup> workers = getWorkers();
    List<WorkerGroup> groups =
        IntStream.range(0, workerCount)
            .mapToObj(index -> workers.get(index * workers.size() / workerCount))
            .map(group -> group.withCount(1))
            .toList();
    return new Profile(timeFactor, coordinatorCount, groups, rackCount, cpuSpeeds);
  }

  /** Returns this profile with {@code count} more workers like the first, after all others. */
  Profile withAddedWorkers(int count) {
    int maxCount = MAX_WORKER_COUNT - getWorkerCount();
    if (count < 1 || count > maxCount) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the count of new workers is " + count + "; expected 1 to " + maxCount);
    }
    List<WorkerGroup> groups = new ArrayList<>(workerGroups);
    groups.add(groups.getFirst().withCount(count));
    return new Profile(timeFactor, coordinatorCount, groups, rackCount, cpuSpeeds);
  }

  /**
   * Returns the rack of the worker or coordinator {@code nodeIndex}. Both are dealt round-robin.
   */
  @Nullable String getRack(int nodeIndex) {
    return rackCount == 0 ? null : "rack-" + nodeIndex % rackCount;
  }

  /** Returns the group of each worker. */
  public List<WorkerGroup> getWorkers() {
    return workerGroups.stream()
        .flatMap(group -> Collections.nCopies(group.count, group).stream())
        .toList();
  }

  /** Returns whether both profiles have the same nodes and disks, whatever their rates. */
  boolean hasSameTopology(Profile other) {
    return coordinatorCount == other.coordinatorCount
        && getDiskCounts().equals(other.getDiskCounts());
  }

  private List<Integer> getDiskCounts() {
    return getWorkers().stream().map(WorkerGroup::diskCount).toList();
  }
}
