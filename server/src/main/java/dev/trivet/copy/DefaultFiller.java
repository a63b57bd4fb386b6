package dev.trivet.copy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.plan.Expression;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Gives columns that the input lacks their defaults. One thread uses it at a time. */
public final class DefaultFiller {
  private final Map<Integer, CompiledExpression> evaluators = new HashMap<>();

  /** Fills those columns of {@code defaults}, by index, that are {@code isAbsent}. */
  public DefaultFiller(Map<Integer, Expression> defaults, IntPredicate isAbsent) {
    defaults.forEach(
        (index, value) -> {
          if (isAbsent.test(index)) {
            evaluators.put(index, ExpressionCompiler.compile(value, List.of()));
          }
        });
  }

  /**
   * Returns {@code layout} for reading the input, in which the columns {@code filledIndexes} may be
   * NULL. The load's writer checks them once they are filled.
   */
  public static TableLayout relaxLayout(TableLayout layout, Collection<Integer> filledIndexes) {
    List<ColumnLayout> columns = new ArrayList<>(layout.columns());
    for (int index : filledIndexes) {
      columns.set(
          index, new ColumnLayout(columns.get(index).name(), columns.get(index).type(), false));
    }
    return layout.withColumns(columns);
  }

  /** The result is valid until the next call, and no longer than {@code batch}. */
  public Batch fillBatch(Batch batch) {
    if (evaluators.isEmpty()) {
      return batch;
    }
    Batch noColumns = new Batch(batch.rowCount(), new Vector[0]);
    Vector[] vectors = batch.columns().clone();
    evaluators.forEach((index, evaluator) -> vectors[index] = evaluator.evaluate(noColumns));
    return new Batch(batch.rowCount(), vectors);
  }
}
