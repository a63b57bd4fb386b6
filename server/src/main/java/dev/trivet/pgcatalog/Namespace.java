package dev.trivet.pgcatalog;

import java.util.Locale;

/** The schemas. All user tables are in {@code public}. */
enum Namespace {
  PG_CATALOG(11),
  PUBLIC(2200),
  INFORMATION_SCHEMA(13_000),
  SYSTEM(13_001);

  private final int oid;

  Namespace(int oid) {
    this.oid = oid;
  }

  static Namespace parseName(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  int getOid() {
    return oid;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
