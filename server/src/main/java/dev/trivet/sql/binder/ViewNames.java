package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.sql.ast.QualifiedName;
import java.util.Objects;
import java.util.Optional;

/**
 * Resolves the names in the text of {@code view} as when it was defined. Nothing of the reader's
 * session takes part: neither its search path and temporary schema, nor its privileges.
 */
record ViewNames(CatalogSnapshot snapshot, VirtualTables systemTables, View view) {
  static ViewNames of(BindContext context, View view) {
    return new ViewNames(context.getSnapshot(), context.getSession().getVirtualTables(), view);
  }

  /** Returns the schema of the system table that {@code name} denotes, if it denotes one. */
  Optional<String> findSystemSchema(QualifiedName name) {
    String schema = Objects.requireNonNullElse(name.schema(), Schema.CATALOG_NAME);
    return systemTables.listColumnNames(schema, name.name(), view.systemVersion()).isEmpty()
        ? Optional.empty()
        : Optional.of(schema);
  }

  Optional<StoredRelation> findDependency(QualifiedName name) {
    snapshot.checkNotBehind();
    return view.findDependencyId(name.schema(), name.name())
        .flatMap(snapshot.getState()::findRelation);
  }

  /** A view of a format before 6 may lack a dependency, and knows only the initial schema. */
  StoredRelation getRelation(QualifiedName name) {
    return findDependency(name)
        .or(() -> findInitialSchemaRelation(name))
        .orElseThrow(() -> NameResolver.createUndefinedError(name));
  }

  Optional<StoredRelation> findInitialSchemaRelation(QualifiedName name) {
    return name.schema() == null || name.schema().equals(Schema.PUBLIC_NAME)
        ? snapshot.getState().findRelation(ObjectIds.PUBLIC_SCHEMA, name.name())
        : Optional.empty();
  }
}
