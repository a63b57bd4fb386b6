package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table or view as the system tables list it.
 *
 * @param columns computed on demand, because a view's types need its query bound
 * @param acl null for a system table, as both {@code table} and {@code view} are
 */
record Relation(
    int oid,
    Namespace schema,
    String name,
    Supplier<List<ColumnLayout>> columns,
    @Nullable Acl acl,
    @Nullable Table table,
    @Nullable View view,
    @Nullable String viewDefinition) {
  boolean isView() {
    return view != null;
  }

  boolean isTemporary() {
    return Schema.isTemporary(schema.name());
  }

  int getColumnCount() {
    return view == null ? columns.get().size() : view.columnNames().size();
  }

  CatalogObject getObject() {
    return CatalogObject.ofRelation(new RelationName(schema.name(), name).getKey());
  }
}
