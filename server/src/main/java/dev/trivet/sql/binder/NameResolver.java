package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Permission;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the schema of a relation's name by the session's search path. */
public record NameResolver(CatalogState state, SessionContext session) {
  /**
   * Returns the search path's schemas that exist and that the user may use. With {@code
   * includeImplicit}, those that are searched without being listed precede them.
   */
  public List<String> getSearchedSchemas(boolean includeImplicit) {
    List<String> listed =
        session.getSearchPath().stream()
            .map(entry -> entry.equals("$user") ? session.getUserName() : resolveAlias(entry))
            .toList();
    Stream<String> implicit =
        Stream.of(session.getTemporarySchema(), VirtualTables.CATALOG_SCHEMA)
            .filter(schema -> includeImplicit && !listed.contains(schema) && hasSchema(schema));
    return Stream.concat(implicit, listed.stream()).distinct().filter(this::isUsable).toList();
  }

  /** Returns the system table, stored table or view that {@code identifier} denotes. */
  public Optional<RelationName> findRelation(QualifiedName identifier) {
    if (identifier.schema() != null) {
      String schema = resolveAlias(identifier.schema());
      requireUsage(schema);
      return findRelation(List.of(schema), identifier.name());
    }
    Optional<RelationName> found = findRelation(getSearchedSchemas(true), identifier.name());
    found.ifPresent(name -> requireUsage(name.schema()));
    return found;
  }

  /** Returns the relation in the first of {@code schemas} that has it, whatever the privileges. */
  public Optional<RelationName> findRelation(List<String> schemas, String identifier) {
    return schemas.stream()
        .map(schema -> getName(schema, identifier))
        .filter(name -> state.hasRelation(name) || isSystemTable(name))
        .findFirst();
  }

  public RelationName resolveRelation(QualifiedName identifier) {
    return findRelation(identifier).orElseThrow(() -> createUndefinedRelation(identifier));
  }

  /**
   * Resolves a name in the text of {@code view} as its definition did, although the relation may
   * have another name now.
   */
  RelationName resolveInView(QualifiedName identifier, View view) {
    String schema =
        identifier.schema() == null
            ? view.resolvedSchemas().get(identifier.name())
            : identifier.schema();
    return (schema == null
            ? Stream.of(VirtualTables.CATALOG_SCHEMA, Schema.PUBLIC)
            : Stream.of(resolveAlias(schema)))
        .flatMap(
            candidate ->
                Stream.of(identifier.name(), Identifiers.truncateName(identifier.name()))
                    .map(name -> new RelationName(candidate, name)))
        .filter(name -> isSystemTable(name) || view.findDependency(name.getKey()).isPresent())
        .findFirst()
        .orElseThrow(() -> createUndefinedRelation(identifier));
  }

  /** Returns the name of a relation that is created as {@code identifier}. */
  public RelationName resolveNewRelation(QualifiedName identifier) {
    String schema =
        Optional.ofNullable(identifier.schema())
            .or(() -> getSearchedSchemas(false).stream().findFirst())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_SCHEMA_NAME,
                        "no schema has been selected to create in",
                        identifier.position()));
    return getName(resolveAlias(schema), identifier.name());
  }

  /** Returns a schema that users can change. */
  public CatalogObject resolveSchema(String name) {
    if (VirtualTables.SCHEMAS.contains(name)) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"" + name + "\" is a system schema");
    }
    if (Schema.isTemporary(resolveAlias(name))) {
      throw SqlException.unsupported("this use of a temporary schema", 0);
    }
    if (!hasSchema(name)) {
      throw new TrivetException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
    return CatalogObject.ofSchema(name);
  }

  public boolean hasSchema(String name) {
    return VirtualTables.SCHEMAS.contains(name) || state.schemas().definitions().containsKey(name);
  }

  public boolean isOtherTemporarySchema(String name) {
    return Schema.isTemporary(name) && !name.equals(session.getTemporarySchema());
  }

  boolean isSystemTable(RelationName name) {
    return session.getVirtualTables().findTable(name.schema(), name.name()).isPresent();
  }

  private String resolveAlias(String schema) {
    return schema.equals(QualifiedName.TEMPORARY_SCHEMA) ? session.getTemporarySchema() : schema;
  }

  private RelationName getName(String schema, String identifier) {
    return new RelationName(
        schema,
        Identifiers.resolveName(
            identifier, whole -> state.hasRelation(new RelationName(schema, whole))));
  }

  private boolean isUsable(String schema) {
    return VirtualTables.SCHEMAS.contains(schema)
        || schema.equals(session.getTemporarySchema())
        || (!Schema.isTemporary(schema) && createUsage(schema).isGranted(state));
  }

  private void requireUsage(String schema) {
    if (state.schemas().definitions().containsKey(schema)) {
      session.requirePermission(createUsage(schema));
    }
    if (isOtherTemporarySchema(schema)) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions");
    }
  }

  private Permission createUsage(String schema) {
    return new Permission(session.getUserName(), CatalogObject.ofSchema(schema), Privilege.USAGE);
  }

  private static SqlException createUndefinedRelation(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.position());
  }
}
