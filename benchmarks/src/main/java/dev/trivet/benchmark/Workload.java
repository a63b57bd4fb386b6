package dev.trivet.benchmark;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A schema, a data generator at one scale, and queries. */
public interface Workload {
  /** Returns a file name that differs whenever the generated rows do. */
  String getDatasetName();

  List<Table> getTables();

  List<Query> getQueries();

  /** Returns the queries with {@code names}, in that order. */
  default List<Query> selectQueries(List<String> names) {
    return selectQueries(getQueries(), names);
  }

  static List<Query> selectQueries(List<Query> queries, List<String> names) {
    List<String> knownNames = queries.stream().map(Query::name).toList();
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new TrivetException(
            SqlState.UNDEFINED_OBJECT, "query \"" + name + "\" is not one of " + knownNames);
      }
    }
    return names.stream().map(name -> queries.get(knownNames.indexOf(name))).toList();
  }

  /** Returns the size of all Parquet files, or 0 if it is unknown. */
  default long estimateFileBytes() {
    return 0;
  }

  /** Returns how many slices {@code table} is generated in. Slices are independent. */
  int getSliceCount(Table table);

  /** Writes one slice of {@code table} to a Parquet {@code file}, with an empty DuckDB database. */
  void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws IOException, SQLException;

  /**
   * One table.
   *
   * @param columns the column definitions of CREATE TABLE, without parentheses
   * @param distribution what follows DISTRIBUTED in the keyed layout
   */
  record Table(String name, String columns, String distribution) {}

  /** One SELECT statement that both Trivet and DuckDB accept. */
  record Query(String name, String sql) {}
}
