package dev.trivet.coordinator.query;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.MovableWork;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import dev.trivet.plan.StealSite;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the scans, bucket loops and joins of a fragment whose work may move between tasks.
 * journal/splits.md has the argument for each rule.
 */
final class MovableWorkFinder {
  /** A shorter fragment would gain less than the polls at the end of its scans take. */
  private static final double MIN_FRAGMENT_SECONDS = 0.2;

  /** With fewer stored rows for each task, a scan ends before a steal could. */
  private static final long MIN_TASK_ROW_COUNT = 100_000;

  /** With fewer, the second copies of build rows would add over 8% to a join's rows. */
  private static final int MIN_PROBES_PER_BUILD_ROW = 4;

  private final CheckpointSites checkpointSites;
  private final Predicate<Scan> isLarge;
  private final List<StealSite> sites = new ArrayList<>();
  private final List<Join> movableJoins = new ArrayList<>();
  private int nextNodeIndex;

  private MovableWorkFinder(OptimizedPlan optimized, Fragment fragment, Predicate<Scan> isLarge) {
    this.isLarge = isLarge;
    checkpointSites = new CheckpointSites(optimized.plan().fragments(), fragment);
  }

  /** {@code isResult} says that the output is merged or routed again, on whichever task it is. */
  static MovableWork findWork(
      OptimizedPlan optimized,
      Fragment fragment,
      List<TableVersion> tables,
      int taskCount,
      boolean isResult) {
    double seconds =
        optimized.prediction().segments().stream()
            .filter(segment -> segment.fragmentId() == fragment.id())
            .mapToDouble(segment -> segment.work().getElapsedSeconds())
            .sum();
    boolean isForced = optimized.settings().forces(Optimization.WORK_STEALING);
    if (!optimized.settings().allows(Optimization.WORK_STEALING)
        || taskCount == 1
        || (seconds < MIN_FRAGMENT_SECONDS && !isForced)) {
      return MovableWork.NONE;
    }
    Set<Long> largeTableIds =
        tables.stream()
            .filter(
                table -> isForced || table.getStoredRowCount() >= MIN_TASK_ROW_COUNT * taskCount)
            .map(TableVersion::tableId)
            .collect(Collectors.toSet());
    MovableWorkFinder finder =
        new MovableWorkFinder(optimized, fragment, scan -> largeTableIds.contains(scan.tableId()));
    finder.visitNode(fragment.root(), isResult);
    List<Integer> joinIds =
        finder.movableJoins.stream()
            .filter(
                join ->
                    optimized.settings().allows(Optimization.SECOND_OWNERS)
                        && canHaveSecondOwners(join))
            .filter(
                join -> isForced || hasSmallBuild(join, optimized.prediction().rowCounts(), tables))
            .map(Join::id)
            .toList();
    return new MovableWork(finder.sites, joinIds, isForced);
  }

  private static boolean canHaveSecondOwners(Join join) {
    if (join.type().tracksRightMatches()
        || join.maxResidentBytes() != Join.NO_MEMORY_LIMIT
        || !(join.left() instanceof Exchange(int _, PlanNode _, Routing.Hash probe))
        || !routesByBucket(probe)) {
      return false;
    }
    return join.right() instanceof Exchange exchange
        ? exchange.routing() instanceof Routing.Hash build
            && routesByBucket(build)
            && build.owners() == probe.owners()
        : join.keys().stream().map(PlanNode.JoinKey::left).toList().containsAll(probe.keys());
  }

  private static boolean routesByBucket(Routing.Hash hash) {
    return (hash.owners() == Routing.Owners.HASH_TASKS
            || hash.owners() == Routing.Owners.SCAN_TASKS)
        && hash.hotKeyHashes().isEmpty()
        && hash.stripeDomains().isEmpty();
  }

  private static boolean hasSmallBuild(
      Join join, Map<Integer, Double> rowCounts, List<TableVersion> tables) {
    double buildRowCount =
        join.right() instanceof Exchange build
            ? rowCounts.getOrDefault(build.id(), Double.POSITIVE_INFINITY)
            : countLargestTableRows(join.right(), tables);
    return rowCounts.getOrDefault(((Exchange) join.left()).id(), 0.0)
        > MIN_PROBES_PER_BUILD_ROW * buildRowCount;
  }

  private static double countLargestTableRows(PlanNode node, List<TableVersion> tables) {
    List<Long> tableIds = Plans.findNodes(node, Scan.class).stream().map(Scan::tableId).toList();
    return tables.stream()
        .filter(table -> tableIds.contains(table.tableId()))
        .mapToDouble(TableVersion::getStoredRowCount)
        .max()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** {@code isMovable} says that the consumers of {@code node} accept each row on any task. */
  private void visitNode(PlanNode node, boolean isMovable) {
    int nodeIndex = nextNodeIndex++;
    if (isMovable && node instanceof Scan scan && isLarge.test(scan)) {
      sites.add(new StealSite(nodeIndex, true));
    } else if (isMovable
        && node instanceof PerBucket loop
        && readsOnlyBuckets(loop.input())
        && Plans.findNodes(loop, Scan.class).stream().anyMatch(isLarge)) {
      sites.add(new StealSite(nodeIndex, canDivideBuckets(loop.input())));
    }
    if (isMovable && node instanceof Join join) {
      movableJoins.add(join);
    }
    List<PlanNode> children = node.children();
    for (int index = 0; index < children.size(); index++) {
      visitNode(children.get(index), isInputMovable(node, index, isMovable));
    }
  }

  private static boolean isInputMovable(PlanNode node, int childIndex, boolean isMovable) {
    return switch (node) {
      case Exchange exchange ->
          switch (exchange.routing()) {
            case Routing.Lookup _ -> isMovable;
            case Routing.Broadcast broadcast -> !broadcast.isLocal();
            case Routing.Hash _, Routing.Gather _ -> true;
          };
      case Join join -> isMovable && childIndex == 0 && (join.isReplicated() || join.isRemote());
      case Aggregate aggregate -> isMovable && aggregate.partial();
      case Sort sort -> isMovable && sort.offset() == 0;
      case Filter _, Project _, Expand _, TopFilter _, RankFilter _, Union _ -> isMovable;
      default -> false;
    };
  }

  /** Returns whether {@code node} needs nothing of its task but the buckets. */
  private static boolean readsOnlyBuckets(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case PlanNode.Leaf _ -> false;
      case Join join when join.isReplicated() -> readsOnlyBuckets(join.left());
      default -> node.children().stream().allMatch(MovableWorkFinder::readsOnlyBuckets);
    };
  }

  private boolean canDivideBuckets(PlanNode input) {
    return Plans.listProbePath(input).stream().allMatch(checkpointSites::isDistributive);
  }
}
