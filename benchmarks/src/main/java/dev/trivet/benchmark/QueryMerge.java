package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query as a file in {@code workload/merges} divides it.
 *
 * @param partialSql runs on the rows of some weeks
 * @param mergeSql computes the answer from {@code partials}, the union of those results
 */
record QueryMerge(String partialSql, String mergeSql) {
  private static final Pattern EDIT =
      Pattern.compile("-- The partial query (?:omits: (.*)|replaces: (.*) WITH (.*))");

  static boolean isDefined(Query query) {
    return Files.exists(getFile(query));
  }

  static QueryMerge readMerge(Query query) {
    if (!isDefined(query)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "cannot merge the partial results of query %s: %s does not exist"
              .formatted(query.name(), getFile(query)));
    }
    String mergeSql = WorkloadFiles.readText(getFile(query));
    String partialSql = query.sql();
    for (Matcher edit = EDIT.matcher(mergeSql); edit.find(); ) {
      partialSql =
          edit.group(1) != null
              ? partialSql.replaceAll(edit.group(1), "")
              : partialSql.replaceAll(edit.group(2), edit.group(3));
    }
    return new QueryMerge(partialSql, mergeSql);
  }

  /** Sets the variables that partial queries read. {@code duckDb} must have all customers. */
  static void setVariables(Connection duckDb) throws SQLException {
    Jdbc.execute(duckDb, "SET VARIABLE max_customer_id = (SELECT max(customer_id) FROM customers)");
  }

  void writePartialResult(Connection duckDb, Path file) throws SQLException {
    DuckDb.writeParquet(duckDb, "(" + partialSql + ")", file);
  }

  /** Merges the rows that the query {@code partialsSql} returns. */
  Answer mergeResults(Connection duckDb, String partialsSql) throws SQLException {
    Jdbc.execute(duckDb, "CREATE OR REPLACE VIEW partials AS " + partialsSql);
    return Answer.fetch(duckDb, mergeSql);
  }

  private static Path getFile(Query query) {
    return WorkloadDirectory.findDirectory().resolve("merges").resolve(query.name() + ".sql");
  }
}
