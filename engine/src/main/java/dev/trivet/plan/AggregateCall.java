package dev.trivet.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate function of an {@link PlanNode.Aggregate}. The result has the type of {@code
 * output}.
 *
 * @param function a lower-case SQL name; {@code count} without arguments is {@code count(*)}
 * @param distinct the optimizer rewrites DISTINCT into grouping, so workers never see true
 * @param filter a BOOLEAN column; only rows where it is true are aggregated
 * @param order the order within the group, for ordered aggregates such as {@code string_agg}
 */
public record AggregateCall(
    Column output,
    String function,
    List<Column> arguments,
    boolean distinct,
    @Nullable Column filter,
    List<SortKey> order) {}
