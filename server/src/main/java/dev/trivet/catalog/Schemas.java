package dev.trivet.catalog;

import java.util.Map;
import java.util.Set;

/**
 * The database's schemas by name, and their tables and views by {@link RelationName#getKey key}.
 */
public record Schemas(
    Acl databaseAcl, Map<String, Schema> definitions, Map<String, Member> members) {
  /** PUBLIC has the default privileges of PostgreSQL 14. */
  static final Schemas INITIAL =
      new Schemas(
          Acl.createDefault(Roles.DATABASE_OWNER, CatalogObject.Kind.DATABASE)
              .withPrivileges(Roles.PUBLIC, Set.of(Privilege.CONNECT, Privilege.TEMPORARY), true),
          Map.of(
              Schema.PUBLIC,
              new Schema(
                  Acl.createDefault(Roles.PUBLIC_OWNER, CatalogObject.Kind.SCHEMA)
                      .withPrivileges(
                          Roles.PUBLIC, CatalogObject.Kind.SCHEMA.getPrivileges(), true),
                  null)),
          Map.of());

  /** Stands for the entry that a relation of stored formats 1 to 4 lacks. */
  private static final Member DEFAULT_MEMBER =
      new Member(Schema.PUBLIC, Acl.createDefault(Roles.PUBLIC_OWNER, CatalogObject.Kind.RELATION));

  /** A relation's schema, owner and privileges. */
  public record Member(String schema, Acl acl) {}

  public Member getMember(String key) {
    return members.getOrDefault(key, DEFAULT_MEMBER);
  }

  public RelationName getName(String key) {
    String schema = getMember(key).schema();
    return new RelationName(schema, key.substring(new RelationName(schema, "").getKey().length()));
  }

  public boolean isTemporary(String key) {
    return Schema.isTemporary(getMember(key).schema());
  }
}
