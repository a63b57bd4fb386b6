package dev.trivet.catalog;

import java.util.List;
import java.util.Optional;

/** An object of a schema that a query can read. All relations of a schema share one namespace. */
public sealed interface StoredRelation extends CatalogObject permits Table, View {
  List<String> getColumnNames();

  /** Returns the query of a view or a materialized view, with the id of this relation. */
  Optional<View> findQuery();

  default long getSchemaId() {
    return properties().schemaId();
  }

  /** See {@link RelationKeys}. */
  default String getKey() {
    return RelationKeys.createKey(getSchemaId(), name());
  }
}
