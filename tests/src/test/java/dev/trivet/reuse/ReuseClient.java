package dev.trivet.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.optimizer.incremental.DerivedPlans;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session with the result cache on. */
record ReuseClient(SqlClient sql, ResultCache cache) implements AutoCloseable {
  static ReuseClient connect(InProcessCluster cluster, String coordinatorId) throws SQLException {
    SqlClient sql = new SqlClient(cluster.connect(coordinatorId));
    sql.execute("SET trivet.result_cache = on");
    return new ReuseClient(
        sql, cluster.getCoordinator(coordinatorId).getSessions().getServices().resultCache());
  }

  /** Compares the answers with and without the cache. Returns empty for a bypass or an error. */
  Optional<Reuse> checkQuery(String query) throws SQLException {
    List<Long> counts = Stream.of(Reuse.values()).map(cache::getQueryCount).toList();
    long internalErrorCount = DerivedPlans.getInternalErrorCount();
    List<String> actual = fetchAnswer(query);
    assertThat(DerivedPlans.getInternalErrorCount()).as(query).isEqualTo(internalErrorCount);
    sql.execute("SET trivet.result_cache = off");
    List<String> expected = fetchAnswer(query);
    sql.execute("SET trivet.result_cache = on");
    Optional<Reuse> reuse =
        IntStream.range(0, counts.size())
            .filter(index -> cache.getQueryCount(Reuse.values()[index]) > counts.get(index))
            .mapToObj(index -> Reuse.values()[index])
            .findAny();
    assertThat(actual).as("%s: %s", reuse, query).isEqualTo(expected);
    return reuse;
  }

  void assertReuse(String query, @Nullable Reuse expected) throws SQLException {
    assertThat(checkQuery(query)).as(query).isEqualTo(Optional.ofNullable(expected));
  }

  @Override
  public void close() throws SQLException {
    sql.close();
  }

  /** Returns the rows, sorted unless the query orders them, or the SQLSTATE of a data error. */
  private List<String> fetchAnswer(String query) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      List<String> rows = SqlClient.readRows(statement.executeQuery(query));
      return query.matches(".* ORDER BY [^()]*") ? rows : rows.stream().sorted().toList();
    } catch (SQLException error) {
      if (!error.getSQLState().startsWith("22")) {
        throw new SQLException(query, error.getSQLState(), error);
      }
      return List.of(error.getSQLState());
    }
  }
}
