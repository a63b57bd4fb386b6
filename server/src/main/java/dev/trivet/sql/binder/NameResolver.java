package dev.trivet.sql.binder;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Database;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Turns the names in a statement into catalog objects, as the role of {@code access} sees them. */
public record NameResolver(
    CatalogSnapshot snapshot, AccessControl access, VirtualTables virtualTables) {
  static final String CATALOG_SCHEMA = "pg_catalog";

  /** The schemas that an unqualified name tries, after {@code pg_catalog}. */
  private static final List<String> SEARCH_PATH = List.of(Schema.PUBLIC_NAME);

  /** Throws if the catalog may be old, because a view can be read without any scan. */
  public Optional<StoredRelation> findRelation(QualifiedName name) {
    snapshot.checkNotBehind();
    return listSchemas(name).stream()
        .flatMap(schema -> findInSchema(schema, name.name()).stream())
        .findFirst();
  }

  /** Returns the table or view of this name, which must not be that of a system table. */
  public StoredRelation getRelation(QualifiedName name) {
    if (findVirtualTable(name).isPresent()) {
      throw createNotTableError(name);
    }
    return findRelation(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"" + truncateName(name) + "\" does not exist",
                    name.position()));
  }

  public Table getTable(QualifiedName name) {
    if (getRelation(name) instanceof Table table) {
      return table;
    }
    throw createNotTableError(name);
  }

  /** Returns the schema in which a statement creates the relation {@code name}. */
  public Schema getCreationSchema(QualifiedName name) {
    return listSchemas(name).stream()
        .findFirst()
        .orElseThrow(
            () ->
                name.schema() == null
                    ? new SqlException(
                        SqlState.INVALID_SCHEMA_NAME,
                        "no schema has been selected to create in",
                        name.position())
                    : createSchemaError(name.schema(), name.position()));
  }

  public Schema getSchema(String name) {
    return getDatabase().findSchema(name).orElseThrow(() -> createSchemaError(name, 0));
  }

  public User getRole(String name) {
    return snapshot
        .getState()
        .findRole(name)
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
  }

  /** As in PostgreSQL's GRANT and ALTER, {@code kind} TABLE accepts a view too. */
  public CatalogObject getObject(ObjectKind kind, QualifiedName name) {
    return switch (kind) {
      case TABLE -> getRelation(name);
      case VIEW -> requireKind(getRelation(name), kind);
      case SCHEMA -> getSchema(name.toString());
      case ROLE -> getRole(name.toString());
      case DATABASE -> {
        Database.checkName(name.toString());
        yield getDatabase();
      }
    };
  }

  public static <T extends CatalogObject> T requireKind(T object, ObjectKind kind) {
    if (object.getKind() != kind) {
      throw new TrivetException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s: it is a %s"
              .formatted(object.name(), kind.getKeyword(), object.getKind().getKeyword()));
    }
    return object;
  }

  Optional<VirtualTables.VirtualTable> findVirtualTable(QualifiedName name) {
    return virtualTables.findTable(
        Objects.requireNonNullElse(name.schema(), CATALOG_SCHEMA), name.name());
  }

  /** Returns the relation that {@code name} denoted when {@code view} was defined. */
  Optional<StoredRelation> findDependency(View view, String name) {
    snapshot.checkNotBehind();
    return view.findDependencyId(name).flatMap(snapshot.getState()::findRelation);
  }

  /**
   * Without USAGE, a schema that {@code name} gives is an error, and one of the path is skipped.
   */
  private List<Schema> listSchemas(QualifiedName name) {
    if (name.schema() == null) {
      return SEARCH_PATH.stream()
          .flatMap(schemaName -> getDatabase().findSchema(schemaName).stream())
          .filter(schema -> access.hasPrivilege(schema, Privilege.USAGE))
          .toList();
    }
    List<Schema> schemas = getDatabase().findSchema(name.schema()).stream().toList();
    schemas.forEach(schema -> access.checkPrivilege(schema, Privilege.USAGE));
    return schemas;
  }

  private Optional<StoredRelation> findInSchema(Schema schema, String name) {
    CatalogState state = snapshot.getState();
    return state.findRelation(
        schema.id(),
        Identifiers.resolveName(name, whole -> state.findRelation(schema.id(), whole).isPresent()));
  }

  private Database getDatabase() {
    return snapshot.getState().database();
  }

  static QualifiedName truncateName(QualifiedName name) {
    return new QualifiedName(name.schema(), Identifiers.truncateName(name.name()), name.position());
  }

  private static SqlException createNotTableError(QualifiedName name) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a stored table", name.position());
  }

  private static SqlException createSchemaError(String name, int position) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME,
        "schema \"" + name + "\" does not exist or holds only system tables",
        position);
  }
}
