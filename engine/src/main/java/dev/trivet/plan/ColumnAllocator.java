package dev.trivet.plan;

import dev.trivet.columnar.DataType;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Hands out the column identifiers of one statement, to the binder and then the optimizer. */
public final class ColumnAllocator {
  private final Map<Column, Column> originals = new ConcurrentHashMap<>();
  private final Map<Expression, Column> computedColumns = new HashMap<>();
  private int nextId;

  public Column allocate(String name, DataType type) {
    return new Column(nextId++, name, type);
  }

  /** Returns the same column for equal {@code definition}s, so that a query's plans agree on it. */
  public Column allocateOnce(Expression definition, Supplier<String> name) {
    return computedColumns.computeIfAbsent(
        definition, _ -> allocate(name.get(), definition.type()));
  }

  /** Records that a plan may compute {@code original} or {@code copy}, but not both. */
  public void recordExclusiveCopy(Column original, Column copy) {
    originals.put(copy, getOriginal(original));
  }

  /** Undoes {@link #recordExclusiveCopy} for {@code copy}. */
  public void releaseExclusiveCopy(Column copy) {
    originals.remove(copy);
  }

  /** Returns the column from which {@code column} descends by exclusive copies, or else itself. */
  public Column getOriginal(Column column) {
    return originals.getOrDefault(column, column);
  }
}
