package dev.trivet.sql.binder;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Database;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SearchPath;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the names in a statement into catalog objects, as the role of {@code access} sees them.
 *
 * @param lookupRecorder receives each name that denotes a stored relation or a new one
 */
public record NameResolver(
    CatalogSnapshot snapshot,
    AccessControl access,
    VirtualTables virtualTables,
    SearchPath searchPath,
    Consumer<NameLookup> lookupRecorder) {

  /** Throws if the catalog may be old, because a view can be read without any scan. */
  public Optional<StoredRelation> findRelation(QualifiedName name) {
    snapshot.checkNotBehind();
    if (findSystemSchema(name).isPresent()) {
      return Optional.empty();
    }
    for (Schema schema : listSchemas(name)) {
      StoredRelation relation = findInSchema(schema, name.name()).orElse(null);
      if (relation != null) {
        // A schema of the path has USAGE, which a write must now keep until its commit.
        access.checkPrivilege(schema, Privilege.USAGE);
        recordLookup(name.schema(), relation.name(), schema, relation.id());
        return Optional.of(relation);
      }
    }
    return Optional.empty();
  }

  /** Returns the table or view of this name, which must not be that of a system table. */
  public StoredRelation getRelation(QualifiedName name) {
    if (findSystemSchema(name).isPresent()) {
      throw createNotTableError(name);
    }
    return findRelation(name).orElseThrow(() -> createUndefinedError(name));
  }

  /** Refuses a materialized view, whose rows only REFRESH changes. */
  public Table getWritableTable(QualifiedName name) {
    return requireKind(getTable(name), ObjectKind.TABLE);
  }

  /** Returns a table or a materialized view. */
  public Table getTable(QualifiedName name) {
    if (getRelation(name) instanceof Table table) {
      return table;
    }
    throw createNotTableError(name);
  }

  /**
   * Returns the retained tables of this name, the last dropped one first. A new schema has those of
   * a dropped one of its name.
   */
  public List<Table> listDroppedTables(Schema schema, QualifiedName name) {
    snapshot.checkNotBehind();
    return snapshot.getState().retention().listDroppedTables().stream()
        .filter(dropped -> dropped.table().name().equals(Identifiers.truncateName(name.name())))
        .filter(dropped -> dropped.getSchemaName(getDatabase()).equals(schema.name()))
        .map(TableHistory.DroppedTable::table)
        .toList();
  }

  /** Records that {@code name}, which no schema has now, has led to the past of {@code table}. */
  void recordPastLookup(QualifiedName name, Table table) {
    List<String> triedNames =
        name.schema() != null ? List.of(name.schema()) : streamTriedNames().toList();
    lookupRecorder.accept(
        new NameLookup(table.name(), triedNames, table.getSchemaId(), table.id(), access));
  }

  /** Returns the schema of the system table that {@code name} denotes, if it denotes one. */
  public Optional<String> findSystemSchema(QualifiedName name) {
    for (String schemaName : name.schema() == null ? listPathNames(true) : List.of(name.schema())) {
      if (virtualTables.findTable(schemaName, name.name()).isPresent()) {
        return Optional.of(schemaName);
      }
      if (findSchema(schemaName).flatMap(schema -> findInSchema(schema, name.name())).isPresent()) {
        break;
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code name} denotes a temporary relation, or a new one in {@code pg_temp}. */
  public boolean isTemporary(QualifiedName name) {
    return Schema.TEMPORARY_ALIAS.equals(name.schema())
        || (access.findTemporarySchema().isPresent()
            && findRelation(name).filter(access::isSessionObject).isPresent());
  }

  /**
   * Returns the schemas of the path that exist and that the role may use. With {@code
   * includesImplicit}, the temporary schema and {@code pg_catalog} come first unless the path has
   * them.
   */
  public List<String> listPathNames(boolean includesImplicit) {
    return streamPathEntries(includesImplicit)
        .flatMap(name -> resolvePathEntry(name).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the schema in which a statement creates the relation {@code name}, or nothing for the
   * session's temporary schema, which may not exist yet.
   */
  public Optional<Schema> findCreationSchema(QualifiedName name) {
    String schemaName =
        name.schema() != null
            ? name.schema()
            : searchPath.names().stream()
                .flatMap(
                    entry ->
                        entry.equals(Schema.TEMPORARY_ALIAS)
                            ? Stream.of(entry)
                            : resolvePathEntry(entry).stream())
                .findFirst()
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.INVALID_SCHEMA_NAME,
                            "no schema has been selected to create in",
                            name.position()));
    if (schemaName.equals(Schema.TEMPORARY_ALIAS)
        || findSchema(schemaName).filter(access::isSessionObject).isPresent()) {
      return Optional.empty();
    }
    Schema schema = getSchema(schemaName, name.position());
    recordLookup(name.schema(), Identifiers.truncateName(name.name()), schema, ObjectIds.NONE);
    return Optional.of(schema);
  }

  /** Returns a permanent schema. No statement alters, drops or grants a temporary one. */
  public Schema getSchema(String name) {
    return getSchema(name, 0);
  }

  /** Throws if {@code name} has a schema that does not exist. Queries report only the relation. */
  public void checkSchemaExists(QualifiedName name) {
    if (name.schema() != null
        && !Schema.SYSTEM_NAMES.contains(name.schema())
        && findSchema(name.schema()).isEmpty()) {
      throw createSchemaError(name.schema(), name.position());
    }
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
    checkSchemaExists(name);
    return switch (kind) {
      case TABLE -> getRelation(name);
      case VIEW, MATERIALIZED_VIEW -> requireKind(getRelation(name), kind);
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

  /**
   * Returns the stored schemas that {@code name} tries. Without USAGE, a schema that it gives is an
   * error, and one of the path is skipped.
   */
  public List<Schema> listSchemas(QualifiedName name) {
    if (name.schema() == null) {
      return listPathNames(true).stream().flatMap(entry -> findSchema(entry).stream()).toList();
    }
    List<Schema> schemas = findSchema(name.schema()).stream().toList();
    for (Schema schema : schemas) {
      if (access.isOtherSessionObject(schema) && access.isSuperuser()) {
        throw SqlException.unsupported(
            "access to a temporary relation of another session", name.position());
      }
      access.checkPrivilege(schema, Privilege.USAGE);
    }
    return schemas;
  }

  public Optional<StoredRelation> findInSchema(Schema schema, String name) {
    CatalogState state = snapshot.getState();
    return state.findRelation(
        schema.id(),
        Identifiers.resolveName(name, whole -> state.findRelation(schema.id(), whole).isPresent()));
  }

  private Schema getSchema(String name, int position) {
    Schema schema =
        getDatabase().findSchema(name).orElseThrow(() -> createSchemaError(name, position));
    if (schema.isTemporary()) {
      throw SqlException.unsupported("a change of temporary schema \"" + name + "\"", position);
    }
    return schema;
  }

  private Optional<Schema> findSchema(String name) {
    return name.equals(Schema.TEMPORARY_ALIAS)
        ? access.findTemporarySchema()
        : getDatabase().findSchema(name);
  }

  private Optional<String> resolvePathEntry(String entry) {
    if (Schema.SYSTEM_NAMES.contains(entry)) {
      return Optional.of(entry);
    }
    return findSchema(expandUserAlias(entry))
        .filter(schema -> access.hasPrivilege(schema, Privilege.USAGE))
        .map(Schema::name);
  }

  private String expandUserAlias(String entry) {
    return entry.equals(SearchPath.USER_ALIAS) ? access.getRole().name() : entry;
  }

  private Stream<String> streamPathEntries(boolean includesImplicit) {
    Stream<String> implicitNames =
        Stream.of(Schema.TEMPORARY_ALIAS, Schema.CATALOG_NAME)
            .filter(name -> includesImplicit && !searchPath.names().contains(name));
    return Stream.concat(implicitNames, searchPath.names().stream());
  }

  private void recordLookup(
      @Nullable String qualifier, String name, Schema result, long relationId) {
    Stream<String> skippedNames =
        qualifier != null
            ? Stream.empty()
            : streamTriedNames().takeWhile(schemaName -> !schemaName.equals(result.name()));
    List<String> triedNames = Stream.concat(skippedNames, Stream.of(result.name())).toList();
    lookupRecorder.accept(new NameLookup(name, triedNames, result.id(), relationId, access));
  }

  private Stream<String> streamTriedNames() {
    return streamPathEntries(true)
        .map(this::expandUserAlias)
        .map(entry -> findSchema(entry).map(Schema::name).orElse(entry));
  }

  private Database getDatabase() {
    return snapshot.getState().database();
  }

  static QualifiedName truncateName(QualifiedName name) {
    return new QualifiedName(name.schema(), Identifiers.truncateName(name.name()), name.position());
  }

  static SqlException createUndefinedError(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE,
        "relation \"" + truncateName(name) + "\" does not exist",
        name.position());
  }

  private static SqlException createNotTableError(QualifiedName name) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a stored table", name.position());
  }

  private static SqlException createSchemaError(String name, int position) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME,
        "schema \""
            + name
            + (Schema.SYSTEM_NAMES.contains(name)
                ? "\" holds only system tables"
                : "\" does not exist"),
        position);
  }
}
