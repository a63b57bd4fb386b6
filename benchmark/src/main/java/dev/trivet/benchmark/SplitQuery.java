package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.WorkloadFiles;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query in the two steps that its file in {@code workload/merges} defines.
 *
 * @param partialSql runs on any set of whole weeks
 * @param mergeSql computes the answer from the view {@code partials} of all partial results
 */
record SplitQuery(String name, String partialSql, String mergeSql) {
  private static final Pattern SUBSTITUTION =
      Pattern.compile("-- Partial query: s/([^/]+)/([^/]*)/");

  static SplitQuery splitQuery(Query query) {
    Path file = WorkloadFiles.findDirectory().resolve("merges").resolve(query.name() + ".sql");
    if (!Files.exists(file)) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "query %s cannot be computed by week, because %s is missing"
              .formatted(query.name(), file));
    }
    String mergeSql = WorkloadFiles.readText(file);
    String partialSql = query.sql();
    for (Matcher substitution = SUBSTITUTION.matcher(mergeSql); substitution.find(); ) {
      partialSql = partialSql.replaceAll(substitution.group(1), substitution.group(2));
    }
    return new SplitQuery(query.name(), partialSql, mergeSql);
  }

  /** Returns the answer for the partial results that {@code partialsSql} selects. */
  Answer mergeResults(Connection duckDb, String partialsSql) throws SQLException {
    Jdbc.execute(duckDb, "CREATE OR REPLACE VIEW partials AS " + partialsSql);
    return Answer.fetch(duckDb, mergeSql);
  }
}
