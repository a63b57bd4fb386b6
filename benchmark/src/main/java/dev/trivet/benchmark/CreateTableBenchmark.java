package dev.trivet.benchmark;

import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;

/** Copies columns of {@code sales} with CREATE TABLE AS, verifies the copy, and drops it. */
public record CreateTableBenchmark(Dataset dataset, PrintWriter output) {
  private static final String CREATE_STATEMENT =
      "CREATE TABLE sales_copy AS SELECT basket_id, line_number, quantity FROM sales";
  private static final String CHECK_QUERY =
      "SELECT line_number, quantity, count(*), sum(basket_id) FROM %s GROUP BY 1, 2";

  /** Returns whether the copy has the sums that DuckDB computes from the files. */
  public boolean copySales(String url) throws IOException, SQLException {
    Workload.Query check = new Workload.Query("sales_sums", CHECK_QUERY.formatted("sales"));
    AnswerVerifier verifier = new AnswerVerifier(check.sql(), dataset.getReferenceAnswer(check));
    try (Connection connection = SqlUrl.parse(url).connect();
        Statement statement = connection.createStatement()) {
      long startNanos = System.nanoTime();
      long rowCount = statement.executeLargeUpdate(CREATE_STATEMENT);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      try {
        Optional<String> difference =
            verifier.findDifference(Answer.fetch(connection, CHECK_QUERY.formatted("sales_copy")));
        output.printf(
            "created a table of %d rows in %.1f s: %s%n",
            rowCount, seconds, difference.orElse("its sums equal DuckDB's"));
        return difference.isEmpty();
      } finally {
        statement.execute("DROP TABLE sales_copy");
      }
    }
  }
}
