package dev.trivet.catalog;

import java.util.Collection;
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
    return findById(
        id,
        List.of(
            List.of(database(), Schema.SYSTEM),
            database().schemas(),
            PredefinedRoles.ALL,
            users().values(),
            tables().values(),
            views().values()));
  }

  default Optional<StoredRelation> findRelation(long id) {
    return findById(id, List.of(tables().values(), views().values()));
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
    return streamRelations()
        .filter(relation -> relation.getSchemaId() == schemaId)
        .sorted(Comparator.comparing(StoredRelation::name))
        .toList();
  }

  default Optional<User> findRole(long id) {
    return findById(id, List.of(PredefinedRoles.ALL, users().values()));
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
    return streamRelations()
        .flatMap(relation -> relation.findQuery().stream())
        .filter(view -> view.dependencyIds().contains(relationId))
        .sorted(Comparator.comparing(View::getKey))
        .toList();
  }

  /** A statement on all tables calls this for each, so it avoids the overhead of a stream. */
  private static <T extends CatalogObject> Optional<T> findById(
      long id, List<Collection<? extends T>> groups) {
    for (Collection<? extends T> group : groups) {
      for (T object : group) {
        if (object.id() == id) {
          return Optional.of(object);
        }
      }
    }
    return Optional.empty();
  }
}
