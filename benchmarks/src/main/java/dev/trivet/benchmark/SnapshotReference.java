package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * The answers for the snapshots that hold the first loads of {@link NewSales}. The oracle adds each
 * load to its result. For any other query, DuckDB runs on all rows of each snapshot.
 */
public record SnapshotReference(NewSales newSales) {
  /** Returns the query's error, or how its answer differs from that of every allowed snapshot. */
  public Optional<String> findFailure(Outcome outcome) throws IOException, SQLException {
    Answer answer = outcome.answer();
    Query query = outcome.query();
    Optional<String> failure = Optional.of(outcome.error());
    for (int count = outcome.minLoadCount();
        answer != null && failure.isPresent() && count <= outcome.maxLoadCount();
        count++) {
      failure = new AnswerVerifier(query.sql(), getAnswer(query, count)).findDifference(answer);
      if (failure.isPresent()
          && count < outcome.maxLoadCount()
          && newSales.dataset().findOracle(query).isEmpty()) {
        // The next load's baskets commit before its sales, which an anti or outer join can see.
        Answer expected = getDuckDbAnswer(query, count + 1, count);
        failure = new AnswerVerifier(query.sql(), expected).findDifference(answer);
      }
    }
    return failure;
  }

  Answer getAnswer(Query query, int loadCount) throws IOException, SQLException {
    Optional<OracleReference> oracle = newSales.dataset().findOracle(query);
    return oracle.isPresent()
        ? oracle.get().getAnswer(query, newSales.getFirstRepeatedBasket(loadCount))
        : getDuckDbAnswer(query, loadCount, loadCount);
  }

  Answer getDuckDbAnswer(Query query, int basketLoadCount, int salesLoadCount)
      throws IOException, SQLException {
    String views = defineView("baskets", basketLoadCount) + defineView("sales", salesLoadCount);
    return newSales.dataset().getDuckDbAnswer(new Query(query.name(), views + query.sql()));
  }

  private String defineView(String table, int loadCount) {
    String scan =
        DuckDb.formatScan(List.of(newSales.dataset().prepareFiles().resolve(table, "*.parquet")));
    return ("CREATE OR REPLACE VIEW %1$s AS %2$s UNION ALL"
            + " SELECT * REPLACE (%3$d - basket_id AS basket_id) %2$s WHERE basket_id >= %4$d;")
        .formatted(
            table,
            scan,
            newSales.workload().getSiltmark().baskets.getRepeatedId(0),
            newSales.getFirstRepeatedBasket(loadCount));
  }
}
