package dev.trivet.node;

import dev.trivet.io.Priority;
import java.util.HashSet;
import java.util.Set;

/**
 * How a running query competes with others, as the leading coordinator has decided.
 *
 * @param devicePriority for disks, links and cores
 * @param preemptibleQueryIds the much longer queries whose attempts a worker may end when this one
 *     lacks memory
 */
public record QueryPriority(Priority devicePriority, Set<Long> preemptibleQueryIds) {
  /** The value before a query's admission. */
  public static final QueryPriority INITIAL = new QueryPriority(Priority.URGENT, Set.of());

  /** Calls are not ordered, but a query's rank and its set only grow, so the maximum is current. */
  public QueryPriority mergeWith(QueryPriority other) {
    Set<Long> queryIds = new HashSet<>(preemptibleQueryIds);
    queryIds.addAll(other.preemptibleQueryIds);
    return new QueryPriority(
        other.devicePriority.outranks(devicePriority) ? devicePriority : other.devicePriority,
        Set.copyOf(queryIds));
  }

  /** The order of ranks keeps two queries from preempting each other. */
  public boolean mayPreempt(long otherQueryId, QueryPriority other) {
    return preemptibleQueryIds.contains(otherQueryId)
        && devicePriority.outranks(other.devicePriority);
  }
}
