package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.kernel.DecimalWords;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proposes to group by the two words of a wide DECIMAL, which costs less CPU than its byte string.
 */
final class WideKeys {
  /** Hashing, copying and comparing a byte string, beyond what its two words would take. */
  private static final double LOOKUP_NANOS = 30;

  private WideKeys() {}

  /** Returns the further CPU time that the unpacked ones of {@code keys} cost each lookup. */
  static double getLookupNanos(List<Column> keys, Estimate input) {
    return LOOKUP_NANOS
        * (double)
            keys.stream()
                .filter(key -> isWide(key) || input.getSize(List.of(key)).stringBytes() > 0)
                .count();
  }

  /** Returns a plan with the outputs of {@code aggregate}, or null if it has no wide key. */
  static @Nullable PlanNode proposePlan(Aggregate aggregate, ColumnAllocator allocator) {
    List<Column> keys = new ArrayList<>();
    Map<Column, Expression> wordValues = new HashMap<>();
    Map<Column, Expression> keyValues = new HashMap<>();
    for (Column key : aggregate.keys()) {
      if (isWide(key)) {
        List<Column> words =
            List.of(
                allocator.allocate(key.name() + "_high", DataType.BIGINT),
                allocator.allocate(key.name() + "_low", DataType.BIGINT));
        keys.addAll(words);
        wordValues.putAll(PlanNodes.mapByIndex(words, DecimalWords.splitValue(key)));
        keyValues.put(key, DecimalWords.combineWords(words, key.type()));
      } else {
        keys.add(key);
      }
    }
    if (keyValues.isEmpty()) {
      return null;
    }
    PlanNode input =
        PlanNodes.defineColumns(
            aggregate.input(), PlanNodes.findInputColumns(keys, aggregate.calls()), wordValues);
    return PlanNodes.defineColumns(
        new Aggregate(input, keys, aggregate.calls(), false), aggregate.outputs(), keyValues);
  }

  private static boolean isWide(Column key) {
    return key.type().kind() == DataType.Kind.DECIMAL && !key.type().isLong();
  }
}
