package dev.trivet.catalog;

import static dev.trivet.catalog.CatalogEditor.createConflict;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The roles, schemas and privileges of a {@link CatalogEditor}'s working copy. No access control
 * list or membership names a dropped role, and no relation is in a dropped schema.
 */
final class AccessEditor {
  private final Map<String, User> users;
  private Schemas schemas;

  AccessEditor(CatalogState state) {
    users = new HashMap<>(state.users());
    schemas =
        new Schemas(
            state.schemas().databaseAcl(),
            new HashMap<>(state.schemas().definitions()),
            new HashMap<>(state.schemas().members()));
  }

  Map<String, User> buildUsers() {
    return Map.copyOf(users);
  }

  Schemas buildSchemas() {
    return new Schemas(
        schemas.databaseAcl(), Map.copyOf(schemas.definitions()), Map.copyOf(schemas.members()));
  }

  void putUser(User user, boolean replace) {
    if (replace) {
      requireUser(user.name());
    } else if (users.containsKey(user.name())) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(user.name()));
    }
    for (String role : user.roles()) {
      requireRole(role);
      if (!Roles.PREDEFINED.contains(role)
          && Roles.getEffectiveRoles(users, role).contains(user.name())) {
        throw new TrivetException(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"%s\" is a member of role \"%s\"".formatted(role, user.name()));
      }
    }
    users.put(user.name(), user);
    requireSuperuser();
  }

  void dropUser(String name) {
    requireUser(name);
    Optional<String> dependent =
        Stream.concat(
                findKeys(
                        schemas.definitions(), schema -> schema.acl().getRoleNames().contains(name))
                    .stream()
                    .map("schema "::concat),
                findKeys(schemas.members(), member -> member.acl().getRoleNames().contains(name))
                    .stream()
                    .map("relation "::concat))
            .findFirst()
            .or(
                () ->
                    Optional.of("the database")
                        .filter(_ -> schemas.databaseAcl().getRoleNames().contains(name)));
    if (dependent.isPresent()) {
      throw new TrivetException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because it owns or has privileges on %s: use REASSIGN OWNED and DROP OWNED"
              .formatted(name, dependent.get()));
    }
    users.remove(name);
    users.replaceAll((_, member) -> member.withMembership(name, false));
    requireSuperuser();
  }

  void createSchema(String name, Schema schema) {
    schema.acl().getRoleNames().forEach(this::requireRole);
    if (schemas.definitions().putIfAbsent(name, schema) != null) {
      throw new TrivetException(
          SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
    }
  }

  void dropSchema(String name) {
    List<String> keys = findRelations(name);
    if (!keys.isEmpty()) {
      throw createConflict("another transaction has created relation \"%s\"", keys.getFirst());
    }
    schemas.definitions().remove(name);
  }

  void setAcl(CatalogObject object, Acl acl) {
    String name = object.name();
    acl.getRoleNames().forEach(this::requireRole);
    switch (object.kind()) {
      case RELATION ->
          schemas.members().put(name, new Schemas.Member(schemas.getMember(name).schema(), acl));
      case SCHEMA ->
          schemas.definitions().put(name, new Schema(acl, getSchema(name).coordinatorId()));
      case DATABASE -> schemas = new Schemas(acl, schemas.definitions(), schemas.members());
    }
  }

  void putMember(String key, Schemas.Member member) {
    Schema _ = getSchema(member.schema());
    member.acl().getRoleNames().forEach(this::requireRole);
    schemas.members().put(key, member);
  }

  void removeMember(String key) {
    schemas.members().remove(key);
  }

  void renameMember(String key, String newKey) {
    schemas.members().put(newKey, schemas.getMember(key));
    removeMember(key);
  }

  boolean isTemporary(String key) {
    return schemas.isTemporary(key);
  }

  /** Omits the relations of stored formats 1 to 4, which every transaction has seen. */
  List<String> findRelations(String schemaName) {
    return findKeys(schemas.members(), member -> member.schema().equals(schemaName));
  }

  List<String> findTemporarySchemas(String owner) {
    return findKeys(
        schemas.definitions(),
        schema -> schema.coordinatorId() != null && schema.acl().owner().equals(owner));
  }

  private static <T> List<String> findKeys(Map<String, T> map, Predicate<T> filter) {
    return map.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private Schema getSchema(String name) {
    return Optional.ofNullable(schemas.definitions().get(name))
        .orElseThrow(() -> createConflict("another transaction has dropped schema \"%s\"", name));
  }

  private void requireRole(String name) {
    if (!name.equals(Roles.PUBLIC) && !Roles.isDefined(users, name)) {
      throw createConflict("another transaction has dropped role \"%s\"", name);
    }
  }

  private void requireUser(String name) {
    if (!users.containsKey(name)) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
  }

  private void requireSuperuser() {
    if (users.values().stream().noneMatch(user -> user.superuser() && !user.noLogin())) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "at least one superuser must remain able to log in");
    }
  }
}
