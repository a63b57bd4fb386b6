package dev.trivet.catalog;

import dev.trivet.catalog.IndexKey.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Lookups among the objects of a catalog state, or of the working copy that an entry changes. */
public interface CatalogObjects {
  Database database();

  /** By {@link StoredRelation#getKey}, as are {@link #views}. */
  Map<String, Table> tables();

  Map<String, View> views();

  /** The stored roles, without {@link PredefinedRoles}. */
  Map<String, User> users();

  default Stream<StoredRelation> streamRelations() {
    return Stream.concat(tables().values().stream(), views().values().stream());
  }

  default Stream<User> streamRoles() {
    return Stream.concat(users().values().stream(), PredefinedRoles.ALL.stream());
  }

  default Stream<CatalogObject> streamObjects() {
    return Stream.of(
            Stream.of(database()), database().schemas().stream(), streamRoles(), streamRelations())
        .flatMap(objects -> objects);
  }

  default Optional<CatalogObject> findObject(long id) {
    return Stream.<CatalogObject>of(database(), Schema.SYSTEM)
        .filter(object -> object.id() == id)
        .findAny()
        .or(() -> findRelation(id))
        .or(() -> findRole(id))
        .or(() -> database().findSchema(id));
  }

  default Optional<StoredRelation> findRelation(long id) {
    return findRelations(Kind.OBJECT.createKey(id)).findFirst();
  }

  /** Returns the internal tables that store states of {@code refresh}. */
  default List<Table> listStateTables(Materialization.Refresh refresh) {
    return refresh.states().stream()
        .flatMap(state -> findRelation(state.tableId()).stream())
        .filter(CatalogObject::isInternal)
        .map(Table.class::cast)
        .toList();
  }

  /** Returns the view or the materialized view that {@code query} defines. */
  default StoredRelation getDefinedRelation(View query) {
    return findRelation(query.id()).orElseThrow();
  }

  default Optional<StoredRelation> findRelation(long schemaId, String name) {
    String key = RelationKeys.createKey(schemaId, name);
    return Optional.<StoredRelation>ofNullable(tables().get(key))
        .or(() -> Optional.ofNullable(views().get(key)))
        .filter(relation -> relation.getSchemaId() == schemaId);
  }

  /** Returns the relations of a schema, in order of name. */
  default List<StoredRelation> listRelations(long schemaId) {
    return findRelations(Kind.SCHEMA.createKey(schemaId))
        .sorted(Comparator.comparing(StoredRelation::name))
        .toList();
  }

  default Optional<User> findRole(long id) {
    return PredefinedRoles.ALL.stream()
        .filter(role -> role.id() == id)
        .findAny()
        .or(() -> Indexer.USERS.findValues(users(), Kind.OBJECT.createKey(id)).findAny());
  }

  default Optional<User> findRole(String name) {
    return Optional.ofNullable(users().get(name))
        .or(() -> PredefinedRoles.ALL.stream().filter(role -> role.name().equals(name)).findAny());
  }

  /** Returns the role and all of which it is a direct or indirect member, nearest first. */
  default List<User> listMemberRoles(long roleId) {
    return RoleRights.of(this, roleId).listMemberRoles();
  }

  default Schema getSchema(StoredRelation relation) {
    return relation.isInternal()
        ? Schema.SYSTEM
        : database().findSchema(relation.getSchemaId()).orElseThrow();
  }

  /** Returns the queries of all kinds of views that name {@code relationId}, in order of key. */
  default List<View> findDependents(long relationId) {
    return findRelations(Kind.INPUT.createKey(relationId))
        .flatMap(relation -> relation.findQuery().stream())
        .sorted(Comparator.comparing(View::getKey))
        .toList();
  }

  /** Returns a superset of the objects that {@code roleId} owns or whose grants name it. */
  default Stream<CatalogObject> streamObjectsOfRole(long roleId) {
    IndexKey key = Kind.ROLE.createKey(roleId);
    return Stream.of(
            Stream.of(database()),
            database().findSchemas(key),
            Indexer.USERS.findValues(users(), key),
            findRelations(key))
        .flatMap(objects -> objects);
  }

  private Stream<StoredRelation> findRelations(IndexKey key) {
    return Stream.concat(
        Indexer.TABLES.findValues(tables(), key), Indexer.VIEWS.findValues(views(), key));
  }
}
