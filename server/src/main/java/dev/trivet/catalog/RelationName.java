package dev.trivet.catalog;

/** The resolved name of a table or view. */
public record RelationName(String schema, String name) {
  /**
   * Returns what the catalog, plans and messages call the relation. It omits schema {@code public},
   * so the names of stored formats 1 to 4 are keys. {@code a.b} and {@code public."a.b"} have the
   * same key, so only one of them can exist, and {@link Schemas#getName} tells which.
   */
  public String getKey() {
    return schema.equals(Schema.PUBLIC) ? name : schema + "." + name;
  }
}
