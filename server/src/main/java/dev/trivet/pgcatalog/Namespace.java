package dev.trivet.pgcatalog;

import dev.trivet.catalog.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A schema as the system tables list it. {@code stored} is null for one of system tables. */
record Namespace(int oid, String name, @Nullable Schema stored) {
  static final List<Namespace> SYSTEM =
      List.of(
          new Namespace(11, Schema.CATALOG_NAME, null),
          new Namespace(13_000, "information_schema", null),
          new Namespace(13_001, "system", null));

  static Namespace getSystemNamespace(String name) {
    return SYSTEM.stream().filter(schema -> schema.name.equals(name)).findAny().orElseThrow();
  }

  boolean isTemporary() {
    return stored != null && stored.isTemporary();
  }

  @Override
  public String toString() {
    return name;
  }
}
