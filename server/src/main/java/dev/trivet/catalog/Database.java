package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayList;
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
    List<Schema> schemas,
    List<DefaultAcl> defaultAcls,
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
    return schemas.stream().filter(schema -> schema.name().equals(schemaName)).findAny();
  }

  public Optional<Schema> findSchema(long schemaId) {
    return schemas.stream().filter(schema -> schema.id() == schemaId).findAny();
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
    return defaultAcls.stream()
        .filter(entry -> entry.scope().equals(scope))
        .map(DefaultAcl::acl)
        .findAny()
        .orElseGet(scope::createInitialAcl);
  }

  /** Keeps no entry for the initial grants, so that it does not prevent DROP ROLE. */
  Database withDefaultAcl(DefaultAcl.Scope scope, Acl acl) {
    List<DefaultAcl> entries = new ArrayList<>(defaultAcls);
    entries.removeIf(entry -> entry.scope().equals(scope));
    if (!acl.hasSameGrants(scope.createInitialAcl())) {
      entries.add(new DefaultAcl(scope, acl));
    }
    return new Database(
        id, name, properties, schemas, List.copyOf(entries), settings, revocationCount);
  }

  Database addSchema(Schema added) {
    return new Database(
        id,
        name,
        properties,
        Stream.concat(schemas.stream(), Stream.of(added)).toList(),
        defaultAcls,
        settings,
        revocationCount);
  }

  Database removeSchema(long schemaId) {
    return new Database(
        id,
        name,
        properties,
        schemas.stream().filter(schema -> schema.id() != schemaId).toList(),
        defaultAcls.stream().filter(entry -> entry.scope().schemaId() != schemaId).toList(),
        settings,
        revocationCount);
  }

  Database replaceSchema(Schema changed) {
    return new Database(
        id,
        name,
        properties,
        schemas.stream().map(schema -> schema.id() == changed.id() ? changed : schema).toList(),
        defaultAcls,
        settings,
        revocationCount);
  }

  Database countRevocation() {
    return new Database(id, name, properties, schemas, defaultAcls, settings, revocationCount + 1);
  }

  Database withSetting(String settingName, @Nullable Long value) {
    Map<String, Long> changed = new HashMap<>(settings);
    changed.compute(settingName, (_, _) -> value);
    return new Database(id, name, properties, schemas, defaultAcls, changed, revocationCount);
  }
}
