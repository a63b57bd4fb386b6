package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.List;

/**
 * Reduces a left join that also emits its undecided pairs, those whose condition fails, to at most
 * one such pair for each left row. Unlike a mark join, this needs no copy of an input.
 */
final class UndecidedPairs {
  private static final Constant FIRST_RANK = Constant.ofLong(DataType.BIGINT, 1);

  private UndecidedPairs() {}

  /** Returns {@code rows} with a further column that makes them distinct. */
  static PlanNode numberDuplicates(PlanContext context, PlanNode rows) {
    return Plans.rank(context, rows, "row_number", rows.outputs(), List.of());
  }

  /**
   * Keeps one row of {@code pairs} for each value of {@code leftKey}, one with an {@code error} if
   * there is any. A LEFT join also keeps all matches.
   */
  static PlanNode reducePairs(
      PlanContext context, JoinType type, PlanNode pairs, List<Column> leftKey, Column error) {
    Column rank = context.allocate("pair_rank", DataType.BIGINT);
    Column firstError = context.allocateLike(error);
    PlanNode ranked =
        new PlanNode.Window(
            pairs,
            leftKey,
            List.of(new SortKey(error, /* descending= */ false, /* nullsFirst= */ false)),
            List.of(
                new WindowCall(rank, "row_number", List.of(), null, Plans.DEFAULT_FRAME),
                new WindowCall(
                    firstError, "first_value", List.of(error), null, Plans.DEFAULT_FRAME)));
    Expression keepsLaterPair =
        switch (type) {
          case LEFT -> Conditions.isNull(error);
          case SINGLE ->
              Conditions.nullUnless(
                  Conditions.isNull(firstError),
                  ErrorCalls.createFailingPredicate(
                      new TrivetException(
                          SqlState.CARDINALITY_VIOLATION,
                          "more than one row returned by a subquery used as an expression")));
          default -> Constant.FALSE;
        };
    return new PlanNode.Filter(
        ranked,
        new Expression.Case(
            List.of(Conditions.compare("=", rank, FIRST_RANK)),
            List.of(Constant.TRUE),
            keepsLaterPair));
  }
}
