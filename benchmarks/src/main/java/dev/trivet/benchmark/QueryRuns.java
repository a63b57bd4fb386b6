package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Several series of verified runs of one query in one session. */
final class QueryRuns {
  private final Query query;
  private final Connection connection;
  private final AnswerVerifier verifier;
  private final List<QueryTimer> timers = new ArrayList<>();

  QueryRuns(QueryBenchmark base, Query query, Connection connection)
      throws IOException, SQLException {
    this.query = query;
    this.connection = connection;
    verifier = new AnswerVerifier(query.sql(), base.dataset().getReferenceAnswer(query));
  }

  Query getQuery() {
    return query;
  }

  QueryTimer startSeries() {
    timers.add(new QueryTimer(query, verifier, connection, () -> Duration.ZERO));
    return timers.getLast();
  }

  /** Returns a new series of {@code runCount} runs. */
  QueryTimer run(int runCount) {
    QueryTimer timer = startSeries();
    for (int run = 0; run < runCount; run++) {
      timer.run(false);
    }
    return timer;
  }

  ResourceUse measureUse() throws SQLException {
    return ResourceUse.measure(connection, query.sql());
  }

  /** Prints the errors and wrong answers of all series, and returns whether there were none. */
  boolean reportFailure(PrintWriter output) {
    List<String> failures =
        timers.stream().map(QueryTimer::getFailure).filter(Objects::nonNull).toList();
    failures.forEach(failure -> output.println(query.name() + " FAILED: " + failure));
    return failures.isEmpty();
  }
}
