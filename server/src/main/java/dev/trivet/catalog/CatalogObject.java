package dev.trivet.catalog;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * The database or a schema by its name, or a table or view by its {@link RelationName#getKey key}.
 */
public record CatalogObject(Kind kind, String name) {
  public static final CatalogObject DATABASE = new CatalogObject(Kind.DATABASE, "trivet");

  /** The kinds of objects that have an {@link Acl}. */
  public enum Kind {
    RELATION,
    SCHEMA,
    DATABASE;

    public Set<Privilege> getPrivileges() {
      return switch (this) {
        case RELATION -> EnumSet.range(Privilege.INSERT, Privilege.TRIGGER);
        case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
        case DATABASE -> EnumSet.range(Privilege.CREATE, Privilege.CONNECT);
      };
    }
  }

  public static CatalogObject ofRelation(String key) {
    return new CatalogObject(Kind.RELATION, key);
  }

  public static CatalogObject ofSchema(String name) {
    return new CatalogObject(Kind.SCHEMA, name);
  }

  /** Returns nothing if the object does not exist. */
  public Optional<Acl> findAcl(CatalogState state) {
    Schemas schemas = state.schemas();
    return switch (kind) {
      case RELATION ->
          Optional.of(schemas.getMember(name).acl()).filter(_ -> state.hasRelation(name));
      case SCHEMA -> Optional.ofNullable(schemas.definitions().get(name)).map(Schema::acl);
      case DATABASE -> Optional.of(schemas.databaseAcl());
    };
  }

  /** Returns the schema that is or contains the object, or the empty string for the database. */
  public String getSchemaName(CatalogState state) {
    return switch (kind) {
      case RELATION -> state.schemas().getMember(name).schema();
      case SCHEMA -> name;
      case DATABASE -> "";
    };
  }

  /** Returns the kind and the name, for a message. */
  public String describeObject(CatalogState state) {
    return switch (kind) {
      case RELATION -> (state.views().containsKey(name) ? "view " : "table ") + name;
      case SCHEMA -> "schema " + name;
      case DATABASE -> "database " + name;
    };
  }
}
