package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.cluster.Profile;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Operators whose input exceeds the workers' whole memory, not only their query's grant. */
@Execution(ExecutionMode.CONCURRENT)
class SpillTest {
  private static final int WORKER_COUNT = 2;
  private static final long MEMORY_BYTES = 4_000_000;
  private static final List<Query> OTHER_OPERATORS =
      List.of(
          new Query(
              "group",
              "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM x1 GROUP BY payload) g"),
          new Query("sort", "SELECT payload FROM x1 ORDER BY payload OFFSET 450000 LIMIT 3"),
          new Query(
              "window",
              """
              SELECT count(*) FROM (
                SELECT payload, max(payload) OVER (ORDER BY id ROWS 300000 PRECEDING) AS peak FROM x1) w
              WHERE payload = peak"""),
          new Query(
              "string_agg",
              "SELECT max(s) FROM (SELECT string_agg(id::text, ',' ORDER BY id) AS s FROM x1 GROUP BY id % 100) g"),
          new Query(
              "percentile",
              "SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY payload) FROM x1"));

  private static final String OVERSIZED_FRAMES =
      "SELECT max(s) FROM (SELECT string_agg(id::text, ',') OVER (ORDER BY id ROWS 999 PRECEDING) AS s FROM x1) w";

  @Test
  void operatorsFinishWithinMemoryBytes(@TempDir Path directory) throws IOException, SQLException {
    Profile profile =
        new Profile(
            1, 1, List.of(new Profile.WorkerGroup(WORKER_COUNT, 1, Throttles.NONE, MEMORY_BYTES)));
    Workload workload = new SpillWorkload(profile);
    Dataset dataset = Dataset.prepare(workload, directory.resolve("cache"));
    InProcessOptions options =
        InProcessOptions.ofWorkers(WORKER_COUNT).withMemoryBytes(MEMORY_BYTES);
    try (InProcessCluster cluster = InProcessCluster.start(directory.resolve("cluster"), options);
        Connection connection = cluster.connect()) {
      DatasetLoader loader = new DatasetLoader(cluster.getUrl(), dataset, Layout.KEYED);
      loader.loadTables(
          loader.createTables().stream()
              .filter(table -> table.name().matches("x1|x10|hot_key"))
              .toList());
      for (List<Query> queries :
          List.of(workload.selectQueries(List.of("x10", "hot_key")), OTHER_OPERATORS)) {
        for (Query query : queries) {
          AnswerVerifier verifier =
              new AnswerVerifier(query.sql(), dataset.getReferenceAnswer(query));
          assertThat(verifier.findDifference(Answer.fetch(connection, query.sql())))
              .as(query.name())
              .isEmpty();
        }
      }
      assertThatThrownBy(() -> Answer.fetch(connection, OVERSIZED_FRAMES))
          .hasMessageContaining("out of memory");
    }
  }
}
