package dev.trivet.execution.schedule;

import dev.trivet.execution.schedule.EpochCommand.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Commits the splits of one pipeline, an epoch at a time. An epoch is whatever the workers ran
 * between two {@link EpochCommand.Close}s, so a slow worker adds fewer splits to it and delays no
 * other.
 *
 * <p>Rows count only if their epoch is committed, and an epoch is committed only if no split is in
 * it twice or in an earlier one. Steals therefore need no commit: a repeated one costs an epoch,
 * and a lost one is found when all workers are idle. Epoch numbers are never reused, which fences
 * the messages of earlier starts and of workers that were declared dead.
 */
public final class EpochArbiter {
  private static final int NO_EPOCH = -1;

  /**
   * One worker's part of an epoch.
   *
   * @param blockCounts the blocks that it has sent to each partition
   * @param isIdle whether it has no split left
   */
  public record EpochReport(
      int worker, int epoch, List<Integer> splits, int[] blockCounts, boolean isIdle) {}

  private final int[] homeWorkers;
  private final NavigableSet<Integer> liveWorkers = new TreeSet<>();
  private final BitSet committedSplits = new BitSet();
  private final BitSet committedEpochs = new BitSet();

  /** For each partition, the live workers that have all its committed rows. */
  private final List<List<Integer>> holders = new ArrayList<>();

  private final Map<Integer, EpochReport> reports = new HashMap<>();
  private final Set<Integer> sealedWorkers = new HashSet<>();
  private List<Placement> placements = List.of();
  private int openEpoch = NO_EPOCH;
  private int closedEpoch = NO_EPOCH;
  private boolean hasEnded;

  /** {@code homeWorkers} has the worker to which each split is assigned while that is live. */
  public EpochArbiter(int workerCount, int[] homeWorkers, int partitionCount) {
    this.homeWorkers = homeWorkers;
    IntStream.range(0, workerCount).forEach(liveWorkers::add);
    for (int partition = 0; partition < partitionCount; partition++) {
      holders.add(new ArrayList<>(List.of(partition % workerCount)));
    }
  }

  /** Assigns the uncommitted splits. It is called once, and then by this class after each fault. */
  public List<EpochCommand> startEpochs() {
    List<Integer> workers = List.copyOf(liveWorkers);
    Map<Integer, List<Integer>> splitsByWorker = new TreeMap<>();
    workers.forEach(worker -> splitsByWorker.put(worker, new ArrayList<>()));
    for (int split = committedSplits.nextClearBit(0);
        split < homeWorkers.length;
        split = committedSplits.nextClearBit(split + 1)) {
      int home = homeWorkers[split];
      int worker = liveWorkers.contains(home) ? home : workers.get(split % workers.size());
      splitsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(split);
    }
    placements =
        holders.stream()
            .map(copies -> new Placement(copies.getFirst(), findNextWorker(copies.getFirst())))
            .toList();
    closedEpoch = NO_EPOCH;
    return List.of(
        new EpochCommand.Start(
            ++openEpoch, (BitSet) committedEpochs.clone(), splitsByWorker, placements));
  }

  /** Ends the open epoch, unless the previous one is still uncommitted. A timer calls it. */
  public List<EpochCommand> closeEpoch() {
    if (hasEnded || closedEpoch != NO_EPOCH) {
      return List.of();
    }
    closedEpoch = openEpoch++;
    reports.clear();
    sealedWorkers.clear();
    return List.of(new EpochCommand.Close(closedEpoch));
  }

  public List<EpochCommand> handleReport(EpochReport report) {
    if (!isCurrent(report.worker, report.epoch)
        || reports.putIfAbsent(report.worker, report) != null
        || reports.size() < liveWorkers.size()) {
      return List.of();
    }
    BitSet splits = (BitSet) committedSplits.clone();
    int[] blockCounts = new int[holders.size()];
    for (EpochReport part : reports.values()) {
      for (int split : part.splits) {
        if (splits.get(split)) {
          return startEpochs();
        }
        splits.set(split);
      }
      for (int partition = 0; partition < blockCounts.length; partition++) {
        blockCounts[partition] += part.blockCounts[partition];
      }
    }
    return List.of(new EpochCommand.Seal(closedEpoch, blockCounts));
  }

  /** Records that all partitions of {@code worker} have two copies of {@code epoch}. */
  public List<EpochCommand> handleSeal(int worker, int epoch) {
    if (!isCurrent(worker, epoch)
        || !sealedWorkers.add(worker)
        || sealedWorkers.size() < liveWorkers.size()) {
      return List.of();
    }
    committedEpochs.set(epoch);
    reports.values().forEach(report -> report.splits.forEach(committedSplits::set));
    for (int partition = 0; partition < holders.size(); partition++) {
      Placement placement = placements.get(partition);
      holders.set(partition, new ArrayList<>(List.of(placement.owner(), placement.mirror())));
    }
    closedEpoch = NO_EPOCH;
    List<EpochCommand> commands = new ArrayList<>(List.of(new EpochCommand.Commit(epoch)));
    if (committedSplits.cardinality() == homeWorkers.length) {
      hasEnded = true;
      commands.add(new EpochCommand.Finish());
    } else if (reports.values().stream()
        .allMatch(report -> report.isIdle && report.splits.isEmpty())) {
      commands.addAll(startEpochs()); // A steal's reply was lost.
    }
    return commands;
  }

  /** Continues without {@code worker}, which may still be running. */
  public List<EpochCommand> handleFailure(int worker) {
    if (hasEnded || !liveWorkers.remove(worker)) {
      return List.of();
    }
    for (List<Integer> copies : holders) {
      copies.removeIf(holder -> holder == worker);
      if (copies.isEmpty() && (liveWorkers.isEmpty() || !committedEpochs.isEmpty())) {
        hasEnded = true;
        return List.of(new EpochCommand.Abort());
      } else if (copies.isEmpty()) {
        copies.add(findNextWorker(worker));
      }
    }
    return startEpochs();
  }

  /** Returns the epoch whose reports are awaited, or a negative number. */
  public int getClosedEpoch() {
    return closedEpoch;
  }

  private boolean isCurrent(int worker, int epoch) {
    return !hasEnded && epoch == closedEpoch && liveWorkers.contains(worker);
  }

  private int findNextWorker(int worker) {
    Integer next = liveWorkers.higher(worker);
    return next == null ? liveWorkers.first() : next;
  }
}
