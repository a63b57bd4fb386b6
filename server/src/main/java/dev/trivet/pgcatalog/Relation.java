package dev.trivet.pgcatalog;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.TableConstraints.ColumnDefault;
import dev.trivet.catalog.View;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view or a system table as the system tables list it.
 *
 * @param columns computed on demand, because a view's types need its query bound
 * @param stored null for a system table
 */
record Relation(
    int oid,
    Namespace schema,
    String name,
    Supplier<List<ColumnLayout>> columns,
    int columnCount,
    @Nullable StoredRelation stored) {
  ObjectKind getKind() {
    return stored == null ? ObjectKind.TABLE : stored.getKind();
  }

  boolean isPopulated() {
    return !(stored instanceof Table table) || table.isPopulated();
  }

  boolean isView() {
    return stored instanceof View;
  }

  @Nullable String formatDefinition(CatalogSource source) {
    return stored == null
        ? null
        : stored.findQuery().map(source::formatViewDefinition).orElse(null);
  }

  /** Returns -1 unless this is a stored table. */
  long getRowCount() {
    return stored instanceof Table table ? table.getRowCount() : -1;
  }

  TableConstraints getConstraints() {
    return stored instanceof Table table ? table.getConstraints() : TableConstraints.NONE;
  }

  @Nullable String formatDefault(String columnName) {
    ColumnDefault value = getConstraints().defaults().get(columnName);
    return value == null ? null : value.sql();
  }

  boolean hasIndex() {
    return getConstraints().entries().stream().anyMatch(Constraint::isUniqueKey);
  }
}
