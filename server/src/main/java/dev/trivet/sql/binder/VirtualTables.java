package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The system tables, whose rows the coordinator computes, and the functions that read them. */
public interface VirtualTables {
  /** Returns the system table of this schema and name. */
  Optional<VirtualTable> findTable(String schema, String name);

  /**
   * Returns the columns that a system table had in catalog format {@code systemVersion}: none if it
   * did not exist.
   */
  default List<String> listColumnNames(String schema, String name, int systemVersion) {
    return findTable(schema, name).map(VirtualTable::columnNames).orElse(List.of());
  }

  /**
   * Returns a system table that has at least the rows with the values of {@code findRequiredText},
   * which takes a column name, if that saves computing the others.
   */
  default Optional<VirtualTable> findMatchingRows(
      String schema, String name, Function<String, Optional<String>> findRequiredText) {
    return Optional.empty();
  }

  /** Returns where the rows of a system table are stored, unless the coordinator computes them. */
  default Optional<StoredRows> findStoredRows(String schema, String name) {
    return Optional.empty();
  }

  /**
   * Returns the body of a catalog function as a SQL expression over {@code $1}, {@code $2} and so
   * on, such as {@code (SELECT rolname FROM pg_catalog.pg_roles WHERE oid = $1)}. A cast to {@code
   * regclass} calls {@code regclassin} for a name and {@code regclassout} for an identifier, and
   * likewise for {@code regtype} and the others.
   */
  default Optional<String> findFunctionBody(String name, int argumentCount) {
    return Optional.empty();
  }

  /** Returns the table that the body of a catalog function reads as {@code call_rows}, if any. */
  default Optional<VirtualTable> findFunctionTable(String name, List<Expression> arguments) {
    return Optional.empty();
  }

  /**
   * Returns the text of the {@code regclass} that {@code name} denotes, if it denotes one. With
   * {@code requiresRelation}, it throws where a cast of the name would.
   */
  default Optional<String> normalizeRelationName(String name, boolean requiresRelation) {
    return Optional.empty();
  }

  /** Returns the OID by which the system tables list {@code relationId}. */
  default Optional<Integer> findOid(long relationId) {
    return Optional.empty();
  }

  /** The rows of {@code tables}, whose columns match by name and type, that meet all conditions. */
  record StoredRows(List<Table> tables, List<RowCondition> conditions) {}

  /** Compares a column with {@code value}. */
  record RowCondition(String columnName, String operator, Expression value) {}

  /** {@code rows} gives constants of exactly {@code columnTypes}, and is called once per use. */
  record VirtualTable(
      List<String> columnNames,
      List<DataType> columnTypes,
      Supplier<Stream<List<Expression>>> rows) {}
}
