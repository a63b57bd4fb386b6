package dev.trivet.pgcatalog;

import dev.trivet.storage.TableLayout.ColumnLayout;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table or view as the system tables list it.
 *
 * @param columns computed on demand, because a view's types need its query bound
 * @param viewDefinition null for a table
 */
record Relation(
    int oid,
    Schema schema,
    String name,
    Supplier<List<ColumnLayout>> columns,
    int columnCount,
    long rowCount,
    @Nullable String viewDefinition) {
  boolean isView() {
    return viewDefinition != null;
  }
}
