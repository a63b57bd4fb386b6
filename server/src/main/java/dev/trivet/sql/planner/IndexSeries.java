package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Builds a small plan for the integers from 0, by adding one base-1024 digit at a time. */
public final class IndexSeries {
  public static final long MAX_ROW_COUNT = 1L << 40;
  private static final int BASE = 1024;

  private IndexSeries() {}

  /** Returns a plan with one BIGINT column and {@code rowCount} rows. */
  public static PlanNode create(PlanContext context, long rowCount) {
    Column index = context.allocate("index", DataType.BIGINT);
    PlanNode plan =
        new PlanNode.Values(
            List.of(index), listRows(Math.min(rowCount, BASE), IndexSeries::createIndex));
    // The highest digit is added first, so that it varies slowest and the rows come out ascending.
    long weight = 1;
    while (weight * BASE < rowCount) {
      weight *= BASE;
    }
    for (; weight > 1; weight /= BASE) {
      plan = addDigit(context, plan, weight, Math.min(BASE, Math.ceilDiv(rowCount, weight)));
    }
    return rowCount <= BASE
        ? plan
        : new PlanNode.Filter(
            plan, Conditions.compare("<", plan.outputs().getFirst(), createIndex(rowCount)));
  }

  private static PlanNode addDigit(
      PlanContext context, PlanNode input, long weight, long digitCount) {
    Column index = input.outputs().getFirst();
    return new PlanNode.Expand(
        input,
        List.of(context.allocateLike(index)),
        listRows(
            digitCount,
            digit ->
                new Expression.Call(
                    "+", List.of(index, createIndex(digit * weight)), DataType.BIGINT)));
  }

  private static List<List<Expression>> listRows(long rowCount, LongFunction<Expression> value) {
    return LongStream.range(0, rowCount).mapToObj(row -> List.of(value.apply(row))).toList();
  }

  private static Expression createIndex(long value) {
    return Constant.ofLong(DataType.BIGINT, value);
  }
}
