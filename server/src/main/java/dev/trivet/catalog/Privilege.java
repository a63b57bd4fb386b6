package dev.trivet.catalog;

import java.util.EnumSet;
import java.util.Optional;

/**
 * What a role may do with an object, in the order of PostgreSQL's ACL text. The names are part of
 * the stored format.
 */
public enum Privilege {
  INSERT("a"),
  SELECT("r"),
  UPDATE("w"),
  DELETE("d"),
  TRUNCATE("D"),
  REFERENCES("x"),
  TRIGGER("t"),
  /** Look up names in a schema, or use the privileges of a role without SET ROLE. */
  USAGE("U"),
  CREATE("C"),
  TEMPORARY("T"),
  CONNECT("c"),
  /** Alter or drop the object. No ACL contains this privilege or the following ones. */
  OWN(""),
  /** Become the role with SET ROLE. */
  MEMBER(""),
  /** Change the members of a role. On the database, do what only a superuser may. */
  ADMIN("");

  private final String aclLetter;

  Privilege(String aclLetter) {
    this.aclLetter = aclLetter;
  }

  /** Returns the privilege of an ACL that {@code keyword} names, in any letter case. */
  public static Optional<Privilege> parseKeyword(String keyword) {
    String name = keyword.equalsIgnoreCase("temp") ? TEMPORARY.name() : keyword;
    return EnumSet.range(INSERT, CONNECT).stream()
        .filter(privilege -> privilege.name().equalsIgnoreCase(name))
        .findAny();
  }

  public String getAclLetter() {
    return aclLetter;
  }

  /** Returns whether a READ ONLY role lacks this privilege, whatever it was granted. */
  public boolean changesData() {
    return switch (this) {
      case SELECT, USAGE, TEMPORARY, CONNECT, MEMBER, ADMIN -> false;
      default -> true;
    };
  }
}
