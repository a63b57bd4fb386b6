package dev.trivet.sql.ast;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name of a relation, with its schema if one was written. */
public record QualifiedName(@Nullable String schema, String name, int position) {
  /** Stands for the temporary schema of the session. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** Parses a name that is given as a string, such as {@code 'sales."Q1"'}. */
  public static QualifiedName parse(String text) {
    List<String> parts = Identifiers.splitNames(text, '.').orElse(List.of());
    if (parts.isEmpty() || parts.contains("")) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid relation name: " + text, 0);
    }
    return of(parts, 0);
  }

  /** A cluster has one database, so a three-part name's first part says nothing. */
  public static QualifiedName of(List<String> parts, int position) {
    if (parts.size() > 3 || (parts.size() == 3 && !parts.getFirst().equals("trivet"))) {
      throw SqlException.unsupported(
          "cross-database reference " + String.join(".", parts), position);
    }
    String schema =
        parts.size() == 1 ? null : Identifiers.truncateName(parts.get(parts.size() - 2));
    return new QualifiedName(schema, parts.getLast(), position);
  }

  /** Returns this name in the temporary schema. Throws if it has another schema. */
  public QualifiedName toTemporary() {
    if (schema != null && !schema.equals(TEMPORARY_SCHEMA)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema",
          position);
    }
    return new QualifiedName(TEMPORARY_SCHEMA, name, position);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
