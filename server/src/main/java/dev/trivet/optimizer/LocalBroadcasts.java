package dev.trivet.optimizer;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.io.Sizing;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the broadcasts whose input each worker computes from its own copies of small tables. They
 * cost no message, and wait for no other worker. See journal/table-copies.md.
 */
final class LocalBroadcasts {
  /** On fewer workers, a broadcast's tree has one level, and costs no more than scanning a copy. */
  private static final int MIN_WORKER_COUNT = 10;

  /** Scanning a larger copy takes longer than a broadcast's messages do, about 2 ms. */
  private static final long MAX_TABLE_BYTES = 2 << 20;

  /** A bit-packed value, or the length of a string. */
  private static final int VALUE_BYTES = 3;

  private final CatalogSnapshot snapshot;
  private final long cacheBytes;
  private final boolean isEnabled;

  LocalBroadcasts(CatalogSnapshot snapshot, ClusterResources resources, PlannerSettings settings) {
    this.snapshot = snapshot;
    cacheBytes =
        Sizing.getTableCopyCacheBytes(
            resources.workers().stream().mapToLong(Worker::memoryBytes).min().orElseThrow());
    boolean isCheaper =
        resources.workers().size() >= MIN_WORKER_COUNT
            && resources.bufferCache().residentBytes() > 0;
    isEnabled =
        settings.allows(Optimization.TABLE_COPIES)
            && (isCheaper || settings.forces(Optimization.TABLE_COPIES));
  }

  /** Returns {@code plan} with {@link Routing.Broadcast#isLocal} set where it applies. */
  QueryPlan markBroadcasts(QueryPlan plan) {
    Set<Long> copiedTableIds = new HashSet<>();
    return isEnabled
        ? plan.withFragments(
            plan.fragments().stream()
                .map(fragment -> markBroadcasts(fragment, copiedTableIds))
                .toList())
        : plan;
  }

  private Fragment markBroadcasts(Fragment fragment, Set<Long> copiedTableIds) {
    Set<Integer> completeFilterIds =
        Plans.findNodes(fragment.root(), Join.class).stream()
            .flatMap(
                join ->
                    join.runtimeFilters().stream()
                        .filter(filter -> filter.global() || join.isReplicated()))
            .map(RuntimeFilter::id)
            .collect(Collectors.toSet());
    return fragment.withRoot(
        PlanNodes.transformBottomUp(
            fragment.root(),
            node ->
                node instanceof Exchange(int id, PlanNode input, Routing.Broadcast broadcast)
                        && isComputableFromCopy(input, completeFilterIds)
                        && tryAddTable(
                            ((Scan) Plans.listProbePath(input).getLast()).tableId(), copiedTableIds)
                    ? new Exchange(
                        id,
                        input,
                        new Routing.Broadcast(
                            broadcast.estimatedBytes(), broadcast.maxRowCount(), true))
                    : node));
  }

  /** Returns whether each worker gets the same rows from all rows of the node's probe table. */
  private boolean isComputableFromCopy(PlanNode node, Set<Integer> completeFilterIds) {
    return PlanProperties.isOperatorRepeatable(node)
        && switch (node) {
          case Scan scan -> {
            int columnCount = snapshot.getTable(scan.tableId()).layout().columns().size();
            // A copy has no hidden columns, and no page bounds that would keep a row from the
            // predicate.
            yield !ExpressionProperties.canFail(scan.filter())
                && scan.columns().stream().allMatch(column -> column.storageIndex() < columnCount)
                && scan.runtimeFilters().stream()
                    .allMatch(target -> completeFilterIds.contains(target.id()));
          }
          case Filter _, Project _ ->
              isComputableFromCopy(node.children().getFirst(), completeFilterIds);
          case Join join ->
              join.isReplicated() && isComputableFromCopy(join.left(), completeFilterIds);
          default -> false;
        };
  }

  /** Returns false if the table is not small, or if the plan's copies would evict each other. */
  private boolean tryAddTable(long tableId, Set<Long> copiedTableIds) {
    long bytes = estimateCopyBytes(tableId);
    if (bytes <= Math.min(MAX_TABLE_BYTES, cacheBytes / 2)
        && bytes + copiedTableIds.stream().mapToLong(this::estimateCopyBytes).sum() <= cacheBytes) {
      copiedTableIds.add(tableId);
    }
    return copiedTableIds.contains(tableId);
  }

  private long estimateCopyBytes(long tableId) {
    Table table = snapshot.getTable(tableId);
    return table.statistics().columns().stream()
        .mapToLong(column -> column.valueBytes() + VALUE_BYTES * table.getRowCount())
        .sum();
  }
}
