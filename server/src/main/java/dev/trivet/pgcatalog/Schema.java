package dev.trivet.pgcatalog;

import java.util.Locale;

/** The schemas. All user tables are in {@code public}. */
enum Schema {
  PG_CATALOG(11),
  PUBLIC(2200),
  INFORMATION_SCHEMA(13_000),
  SYSTEM(13_001);

  private final int oid;

  Schema(int oid) {
    this.oid = oid;
  }

  int getOid() {
    return oid;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
