package dev.trivet.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Lookups among the objects of a catalog state, or of the working copy that an entry changes. */
public interface CatalogObjects {
  Database database();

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
    return streamObjects().filter(object -> object.id() == id).findAny();
  }

  default Optional<StoredRelation> findRelation(long id) {
    return streamRelations().filter(relation -> relation.id() == id).findAny();
  }

  default Optional<StoredRelation> findRelation(long schemaId, String name) {
    return Optional.<StoredRelation>ofNullable(tables().get(name))
        .or(() -> Optional.ofNullable(views().get(name)))
        .filter(relation -> relation.properties().schemaId() == schemaId);
  }

  default Optional<User> findRole(long id) {
    return streamRoles().filter(role -> role.id() == id).findAny();
  }

  default Optional<User> findRole(String name) {
    return Optional.ofNullable(users().get(name))
        .or(() -> PredefinedRoles.ALL.stream().filter(role -> role.name().equals(name)).findAny());
  }

  default Schema getSchema(StoredRelation relation) {
    return (Schema) findObject(relation.properties().schemaId()).orElseThrow();
  }

  /** Returns the views that read {@code relationId} directly, in order of name. */
  default List<View> findDependents(long relationId) {
    return views().values().stream()
        .filter(view -> view.dependencyIds().contains(relationId))
        .sorted(Comparator.comparing(View::name))
        .toList();
  }
}
