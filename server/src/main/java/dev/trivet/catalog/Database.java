package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's only database.
 *
 * @param settings each changed {@link SystemSetting}
 * @param revocationCount see {@link ObjectEdit.CountRevocation}
 */
public record Database(
    long id,
    String name,
    ObjectProperties properties,
    Collection<Schema> schemas,
    Collection<DefaultAcl> defaultAcls,
    Map<String, Long> settings,
    long revocationCount)
    implements CatalogObject {
  public static final String NAME = "trivet";

  /** As in PostgreSQL 14, every role may connect, and create in schema {@code public}. */
  public static final Database INITIAL =
      new Database(
          ObjectIds.DATABASE,
          NAME,
          ObjectProperties.createPublic(
              ObjectKind.DATABASE, Privilege.TEMPORARY, Privilege.CONNECT),
          List.of(
              new Schema(
                  ObjectIds.PUBLIC_SCHEMA,
                  Schema.PUBLIC_NAME,
                  ObjectProperties.createPublic(
                      ObjectKind.SCHEMA, Privilege.USAGE, Privilege.CREATE),
                  null)),
          List.of(),
          Map.of(),
          0);

  public Database {
    settings = Map.copyOf(Objects.requireNonNullElse(settings, Map.of()));
    schemas = indexSchemas(schemas);
    defaultAcls = indexDefaultAcls(defaultAcls);
  }

  public static void checkName(String name) {
    if (!name.equals(NAME)) {
      throw new TrivetException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist: the only database is \"%s\"".formatted(name, NAME));
    }
  }

  @Override
  public ObjectKind getKind() {
    return ObjectKind.DATABASE;
  }

  @Override
  public Database withProperties(ObjectProperties newProperties) {
    return new Database(id, name, newProperties, schemas, defaultAcls, settings, revocationCount);
  }

  public Optional<Schema> findSchema(String schemaName) {
    return indexSchemas(schemas).findValue(schemaName);
  }

  public Optional<Schema> findSchema(long schemaId) {
    return findSchemas(IndexKey.Kind.OBJECT.createKey(schemaId)).findAny();
  }

  Stream<Schema> findSchemas(IndexKey key) {
    return indexSchemas(schemas).findValues(key);
  }

  Stream<DefaultAcl> findDefaultAcls(IndexKey key) {
    return indexDefaultAcls(defaultAcls).findValues(key);
  }

  /** Returns whether a stored schema or one of system tables has this name. */
  public boolean hasSchema(String schemaName) {
    return Schema.SYSTEM_NAMES.contains(schemaName) || findSchema(schemaName).isPresent();
  }

  /** Returns whether {@code object} is a temporary schema or a relation in one. */
  public boolean isTemporary(CatalogObject object) {
    return object instanceof Schema schema
        ? schema.isTemporary()
        : findSchema(object.properties().schemaId()).filter(Schema::isTemporary).isPresent();
  }

  /** Returns the properties of a schema that {@code ownerId} creates, with its default grants. */
  public ObjectProperties createSchemaProperties(long ownerId) {
    return createProperties(ObjectKind.SCHEMA, ObjectIds.NONE, ownerId);
  }

  /** Returns the properties of a relation that {@code ownerId} creates, with its default grants. */
  public ObjectProperties createRelationProperties(long schemaId, long ownerId) {
    return createProperties(ObjectKind.TABLE, schemaId, ownerId);
  }

  private ObjectProperties createProperties(ObjectKind kind, long schemaId, long ownerId) {
    DefaultAcl.Scope global = new DefaultAcl.Scope(ownerId, ObjectIds.NONE, kind);
    Acl acl =
        getDefaultAcl(global)
            .addGrants(getDefaultAcl(new DefaultAcl.Scope(ownerId, schemaId, kind)).grants());
    ObjectProperties initial = ObjectProperties.of(schemaId, ownerId);
    return acl.hasSameGrants(global.createInitialAcl()) ? initial : initial.withAcl(acl);
  }

  Acl getDefaultAcl(DefaultAcl.Scope scope) {
    return indexDefaultAcls(defaultAcls)
        .findValue(scope)
        .map(DefaultAcl::acl)
        .orElseGet(scope::createInitialAcl);
  }

  /** Keeps no entry for the initial grants, so that it does not prevent DROP ROLE. */
  Database withDefaultAcl(DefaultAcl.Scope scope, Acl acl) {
    DefaultAcl entry =
        acl.hasSameGrants(scope.createInitialAcl()) ? null : new DefaultAcl(scope, acl);
    return withCollections(schemas, indexDefaultAcls(defaultAcls).withValue(scope, entry));
  }

  Database addSchema(Schema added) {
    return withCollections(indexSchemas(schemas).withValue(added.name(), added), defaultAcls);
  }

  Database removeSchema(long schemaId) {
    IndexedValues<DefaultAcl.Scope, DefaultAcl> remaining = indexDefaultAcls(defaultAcls);
    for (DefaultAcl entry : findDefaultAcls(IndexKey.Kind.SCHEMA.createKey(schemaId)).toList()) {
      remaining = remaining.withValue(entry.scope(), null);
    }
    return withCollections(excludeSchema(schemaId), remaining);
  }

  /** Ignores {@link Schema#SYSTEM}, which is not stored. */
  Database replaceSchema(Schema changed) {
    return findSchema(changed.id()).isEmpty()
        ? this
        : withCollections(
            excludeSchema(changed.id()).withValue(changed.name(), changed), defaultAcls);
  }

  Database countRevocation() {
    return new Database(id, name, properties, schemas, defaultAcls, settings, revocationCount + 1);
  }

  Database withSetting(String settingName, @Nullable Long value) {
    Map<String, Long> changed = new HashMap<>(settings);
    changed.compute(settingName, (_, _) -> value);
    return new Database(id, name, properties, schemas, defaultAcls, changed, revocationCount);
  }

  private IndexedValues<String, Schema> excludeSchema(long schemaId) {
    IndexedValues<String, Schema> all = indexSchemas(schemas);
    return findSchema(schemaId).map(schema -> all.withValue(schema.name(), null)).orElse(all);
  }

  private Database withCollections(Collection<Schema> newSchemas, Collection<DefaultAcl> newAcls) {
    return new Database(id, name, properties, newSchemas, newAcls, settings, revocationCount);
  }

  private static IndexedValues<String, Schema> indexSchemas(Collection<Schema> schemas) {
    return IndexedValues.copyOf(schemas, Schema::name, Indexer.SCHEMAS);
  }

  private static IndexedValues<DefaultAcl.Scope, DefaultAcl> indexDefaultAcls(
      Collection<DefaultAcl> entries) {
    return IndexedValues.copyOf(entries, DefaultAcl::scope, Indexer.DEFAULT_ACLS);
  }
}
