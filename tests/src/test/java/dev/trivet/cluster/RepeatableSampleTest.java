package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bug 2308. */
class RepeatableSampleTest extends ClusterFixture {
  @Test
  void sampleIsEqualAfterARewrite() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          """
          CREATE TABLE keyed (id int, amount numeric(30, 2), ratio numeric, note text) DISTRIBUTED BY (id);
          INSERT INTO keyed SELECT i, i, i / 7.0, nullif(i % 5, 0) FROM generate_series(1, 4000) i;
          CREATE TABLE duplicates (id int) DISTRIBUTED RANDOMLY;
          INSERT INTO duplicates SELECT i % 2 FROM generate_series(1, 4000) i
          """);
      List<List<String>> expectedSamples = selectSamples(client);
      assertThat(expectedSamples).allSatisfy(rows -> assertThat(rows).hasSizeBetween(300, 500));

      ResizeClient operator = new ResizeClient(cluster.getUrl());
      operator.splitBuckets();
      InProcessCluster.waitUntil("the loads are rewritten", operator::isBalanced);
      assertThat(selectSamples(client)).isEqualTo(expectedSamples);

      // Other columns, a filter and wider statistics change the plan, but not the choice of a row.
      client.execute("INSERT INTO keyed VALUES (0, 1e27, 1e40, '')");
      assertThat(
              client.selectRows(
                  "SELECT id FROM keyed TABLESAMPLE BERNOULLI (10) REPEATABLE (1) WHERE amount < 1e9 AND ratio > 0 ORDER BY id"))
          .isEqualTo(expectedSamples.getFirst());
    }
  }

  @Test
  void sampleIsEqualAfterAChangeOfOtherColumns() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(
          "CREATE TABLE t AS SELECT i AS id, i % 7 AS amount FROM generate_series(1, 400) i");
      String query = "SELECT id FROM t TABLESAMPLE BERNOULLI (10) REPEATABLE (1) ORDER BY id";
      List<String> expected = client.selectRows(query);

      client.execute("ALTER TABLE t ADD note text");
      assertThat(client.selectRows(query)).isEqualTo(expected);

      client.execute("ALTER TABLE t ADD weight float8 DEFAULT random(), ADD kind int DEFAULT 3");
      assertThat(client.selectRows(query)).isEqualTo(expected);
      client.execute("ALTER TABLE t DROP weight");
      assertThat(client.selectRows(query)).isEqualTo(expected);

      client.execute("ALTER TABLE t DROP amount");
      List<String> actual = client.selectRows(query);
      ExpectedFailure.assertBugShows(
          2682, "expected", () -> assertThat(actual).isEqualTo(expected));
    }
  }

  @Test
  void filledColumnsOrderRowsThatAreOtherwiseEqual() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE t AS SELECT i % 2 AS kind FROM generate_series(1, 4000) i");
      client.execute("ALTER TABLE t ADD id uuid DEFAULT gen_random_uuid()");
      String query = "SELECT kind, id FROM t TABLESAMPLE BERNOULLI (10) REPEATABLE (1) ORDER BY id";
      List<String> expected = client.selectRows(query);
      assertThat(expected).hasSizeBetween(300, 500);

      client.execute("ALTER TABLE t ADD weight float8 DEFAULT random(), SET DISTRIBUTED BY (id)");
      assertThat(client.selectRows(query)).isEqualTo(expected);
    }
  }

  private static List<List<String>> selectSamples(SqlClient client) {
    return Stream.of(
            "keyed TABLESAMPLE BERNOULLI",
            "keyed TABLESAMPLE SYSTEM",
            "duplicates TABLESAMPLE BERNOULLI")
        .map("SELECT id FROM %s (10) REPEATABLE (1) ORDER BY id"::formatted)
        .map(client::selectRows)
        .toList();
  }
}
