package dev.trivet.sql.ast;

import org.jspecify.annotations.Nullable;

/** The name of a relation, with its schema if one was written. */
public record QualifiedName(@Nullable String schema, String name, int position) {
  public QualifiedName withSchema(String newSchema) {
    return new QualifiedName(newSchema, name, position);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
