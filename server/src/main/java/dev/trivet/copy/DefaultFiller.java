package dev.trivet.copy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.CompiledProjections;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Gives columns that the input lacks their defaults. One thread uses it at a time. */
public final class DefaultFiller implements Consumer<Batch> {
  private final CompiledProjections projection;
  private final BatchSink output;

  private DefaultFiller(List<Expression> values, List<Column> input, Consumer<Batch> sink) {
    projection = new CompiledProjections(List.of(values), input);
    output =
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            sink.accept(batch);
          }

          @Override
          public void finish() {}
        };
  }

  /**
   * Returns a sink that fills those columns of {@code defaults}, by index, that are {@code
   * isAbsent}.
   */
  public static Consumer<Batch> wrapSink(
      List<DataType> types,
      Map<Integer, Expression> defaults,
      IntPredicate isAbsent,
      Consumer<Batch> sink) {
    if (defaults.keySet().stream().noneMatch(isAbsent::test)) {
      return sink;
    }
    ColumnAllocator allocator = new ColumnAllocator();
    List<Column> input = types.stream().map(type -> allocator.allocate("field", type)).toList();
    List<Expression> values = new ArrayList<>(input);
    defaults.keySet().stream()
        .filter(isAbsent::test)
        .forEach(index -> values.set(index, defaults.get(index)));
    return new DefaultFiller(values, input, sink);
  }

  /**
   * Returns {@code layout} for reading the input, in which the columns {@code filledIndexes} may be
   * NULL. The load's writer checks them once they are filled.
   */
  public static TableLayout relaxLayout(TableLayout layout, Collection<Integer> filledIndexes) {
    return layout.withColumns(relaxColumns(layout.columns(), filledIndexes));
  }

  public static List<ColumnLayout> relaxColumns(
      List<ColumnLayout> declaredColumns, Collection<Integer> filledIndexes) {
    List<ColumnLayout> columns = new ArrayList<>(declaredColumns);
    for (int index : filledIndexes) {
      columns.set(
          index, new ColumnLayout(columns.get(index).name(), columns.get(index).type(), false));
    }
    return columns;
  }

  /** Passes {@code batch} on in slices whose defaults have a bounded size. */
  @Override
  public void accept(Batch batch) {
    projection.project(batch, output);
  }
}
