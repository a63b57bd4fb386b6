package dev.trivet.sql.binder;

import dev.trivet.catalog.TableConstraints;
import dev.trivet.sql.ast.SqlExpression;
import org.jspecify.annotations.Nullable;

/** Where a column's values come from after ALTER TABLE. */
public sealed interface ColumnSource {
  /** The column that had {@code columnIndex} before the statement. */
  record Stored(int columnIndex) implements ColumnSource {}

  /** USING, which reads the columns from before the statement. */
  record Computed(SqlExpression expression) implements ColumnSource {}

  /** A new column, which is NULL unless it has a default. */
  record Added(TableConstraints.@Nullable ColumnDefault value) implements ColumnSource {}
}
