package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.toSet;

import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.ProbeRanges;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one fragment over all its attempts. Each attempt has every bucket in exactly one
 * range: a committed one that it reads, or a new one that it computes. Does no I/O.
 */
final class FragmentCheckpoints {
  private record CommittedRange(BitSet buckets, CommittedOutput output) {}

  private final int nodeIndex;
  private final int plannedRangeCount;
  private final long maxBytes;

  /** Whether scans elsewhere wait for runtime filters that are built below the site. */
  private final boolean exportsFilters;

  /** Whether the site feeds a lookup, after which its rows must still be on their buckets' task. */
  private final boolean keepsPartitioning;

  private final List<RangeReports> runningRanges = new ArrayList<>();
  private final List<CommittedRange> committedRanges = new ArrayList<>();
  private Predicate<String> isUsable = _ -> true;
  private long planId;

  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  FragmentCheckpoints(Fragment fragment, PlanNode site, int plannedRangeCount, long maxBytes) {
    this.plannedRangeCount = plannedRangeCount;
    this.maxBytes = maxBytes;
    nodeIndex =
        (int)
            Plans.findNodes(fragment.root(), PlanNode.class).stream()
                .takeWhile(node -> node != site)
                .count();
    Set<Integer> filterIds =
        Plans.findNodes(site, Join.class).stream()
            .flatMap(join -> join.runtimeFilters().stream())
            .map(RuntimeFilter::id)
            .collect(toSet());
    exportsFilters = countTargets(fragment.root(), filterIds) > countTargets(site, filterIds);
    keepsPartitioning =
        findConsumer(fragment.root(), site) instanceof Routing.Lookup lookup
            && lookup.keepsPartitioning();
  }

  /** Divides the uncommitted buckets into new ranges, of about the planned size. */
  CheckpointSpec beginAttempt(
      TaskLayout layout, List<String> mirrorNodeIds, LongSupplier idSource) {
    BitSet committed = new BitSet();
    committedRanges.forEach(range -> committed.or(range.buckets));
    int bucketCount = layout.scanTasks().length;
    int remainingCount = bucketCount - committed.cardinality();
    int rangeCount =
        Math.max(
            Math.round((float) plannedRangeCount * remainingCount / bucketCount),
            remainingCount > 0 || exportsFilters ? 1 : 0);
    ProbeRanges ranges = new ProbeRanges(nodeIndex, rangeCount, committed.toLongArray());
    List<int[]> taskBuckets =
        IntStream.range(0, layout.getTaskCount()).mapToObj(layout::findScanBuckets).toList();
    runningRanges.clear();
    for (int index = 0; index < ranges.rangeCount(); index++) {
      BitSet buckets = new BitSet();
      for (int[] candidates : taskBuckets) {
        Arrays.stream(ranges.selectBuckets(candidates, index)).forEach(buckets::set);
      }
      runningRanges.add(
          new RangeReports(idSource.getAsLong(), buckets, layout.taskNodeIds(), mirrorNodeIds));
    }
    planId = planId == 0 ? idSource.getAsLong() : planId;
    return new CheckpointSpec(
        planId,
        ranges,
        runningRanges.stream().map(range -> range.rangeId).toList(),
        mirrorNodeIds,
        maxBytes,
        committedRanges.stream()
            .map(range -> range.output.restrict(isUsable).orElseThrow().stored())
            .toList());
  }

  List<RangeReports> getRunningRanges() {
    return runningRanges;
  }

  boolean hasCommittedRanges() {
    return !committedRanges.isEmpty();
  }

  /** Returns whether committed rows are valid only while each task keeps its index and buckets. */
  boolean requiresSameTasks() {
    return keepsPartitioning && hasCommittedRanges();
  }

  /**
   * Ends the running ranges, and then acts like {@link FragmentScheduler#dropLostOutputs}. Returns
   * the identifiers of the ranges that are not kept.
   */
  List<Long> dropLostRanges(Set<String> lostIds, Set<String> usableIds) {
    isUsable = usableIds::contains;
    List<Long> droppedIds = new ArrayList<>(getRangeIds());
    List<CommittedRange> candidates = new ArrayList<>(committedRanges);
    for (RangeReports range : runningRanges) {
      range
          .findOutput()
          .ifPresent(output -> candidates.add(new CommittedRange(range.buckets, output)));
    }
    runningRanges.clear();
    committedRanges.clear();
    for (CommittedRange range : candidates) {
      range
          .output
          .dropLostCopies(lostIds, usableIds)
          .ifPresent(output -> committedRanges.add(new CommittedRange(range.buckets, output)));
    }
    droppedIds.removeAll(getRangeIds());
    return droppedIds;
  }

  List<Long> getRangeIds() {
    return Stream.concat(
            runningRanges.stream().map(range -> range.rangeId),
            committedRanges.stream().map(range -> range.output.stored().attemptId()))
        .toList();
  }

  /** Returns the routing of the first exchange that the rows of {@code site} reach, or null. */
  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  private static @Nullable Routing findConsumer(PlanNode root, PlanNode site) {
    return Plans.findNodes(root, Exchange.class).reversed().stream()
        .filter(
            exchange ->
                Plans.listProbePath(exchange.input()).stream().anyMatch(node -> node == site))
        .map(Exchange::routing)
        .findFirst()
        .orElse(null);
  }

  private static long countTargets(PlanNode root, Set<Integer> filterIds) {
    return Plans.findNodes(root, Scan.class).stream()
        .flatMap(scan -> scan.runtimeFilters().stream())
        .filter(target -> filterIds.contains(target.id()))
        .count();
  }
}
