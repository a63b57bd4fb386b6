package dev.trivet.sql.ast;

import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An OVER clause, or an entry of a WINDOW clause.
 *
 * @param baseName the named window that this one extends
 * @param nameOnly whether the clause is {@code OVER baseName}, which also takes that window's frame
 */
public record WindowDefinition(
    @Nullable String baseName,
    boolean nameOnly,
    List<SqlExpression> partitionKeys,
    List<Query.OrderItem> order,
    @Nullable FrameClause frame,
    int position) {

  /** ROWS, RANGE or GROUPS with both bounds. */
  public record FrameClause(FrameUnit unit, FrameBound start, FrameBound end) {}

  /** {@code offset} is present for PRECEDING and FOLLOWING. */
  public record FrameBound(BoundKind kind, @Nullable SqlExpression offset) {}
}
