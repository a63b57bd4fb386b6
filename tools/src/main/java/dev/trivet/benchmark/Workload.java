package dev.trivet.benchmark;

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

  /** Returns how many slices {@code table} is generated in. Slices are independent. */
  int getSliceCount(Table table);

  /** Writes one slice of {@code table} to a Parquet {@code file}, with an empty DuckDB database. */
  void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file) throws IOException, SQLException;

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
