package dev.trivet.plan;

import java.util.List;

/**
 * A distributed plan. The coordinator runs the fragments in order, merges the tasks' outputs of the
 * last one by {@code resultOrder}, and applies {@code offset} and {@code limit}.
 *
 * @param resultColumns the client's columns, each an output of the last fragment
 * @param memoryBytes the memory that the plan needs on its busiest worker to run without spilling
 */
public record QueryPlan(
    List<Fragment> fragments,
    TaskLayout layout,
    List<Column> resultColumns,
    List<SortKey> resultOrder,
    long offset,
    long limit,
    long memoryBytes) {
  public QueryPlan withFragments(List<Fragment> newFragments) {
    return new QueryPlan(
        newFragments, layout, resultColumns, resultOrder, offset, limit, memoryBytes);
  }
}
