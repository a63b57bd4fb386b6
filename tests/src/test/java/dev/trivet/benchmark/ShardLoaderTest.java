package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class ShardLoaderTest {
  private static final SiltmarkWorkload WORKLOAD = new SiltmarkWorkload(0.03, 5);

  @TempDir Path cacheDirectory;
  @TempDir Path clusterDirectory;

  @Test
  void shardsLoadEachRowOnceAndMergeToTheUnshardedAnswers() throws IOException, SQLException {
    try (InProcessCluster cluster =
        InProcessCluster.start(clusterDirectory, InProcessOptions.ofWorkers(3))) {
      Futures.awaitAll(
          Stream.of(0, 1)
              .map(index -> Futures.supplyAsync(() -> loadShard(cluster, index, 0)))
              .toList());
      assertThat(runCommand(cluster, 1, "queries --sharded --profile=terabyte-24"))
          .contains("1 of 5 partial results are missing");
      assertThat(loadShard(cluster, 3, 2)).contains("less than --shard-count (3), not 3");
      assertThat(loadShard(cluster, 2, 0)).contains("weeks-62-93: generated");
      assertThat(loadShard(cluster, 0, 0)).contains("already loaded").doesNotContain("generated");
      assertThat(cacheDirectory).isDirectoryNotContaining("regex:.*-weeks-[0-9-]+");

      compareWithUnshardedDataset(cluster);

      assertThat(
              runCommand(
                  cluster, 0, "queries --sharded --profile=terabyte-24 --warmups=0 --runs=1"))
          .contains("12 of 12 answers equal DuckDB's");
      assertThat(
              runCommand(
                  cluster,
                  0,
                  "load --sharded --profile=terabyte-24 --warmups=0 --rate=20 --arrivals=24 --connections=2"))
          .containsPattern("all +24 ")
          .containsPattern("loads +[1-9]");
    }
  }

  private void compareWithUnshardedDataset(InProcessCluster cluster)
      throws IOException, SQLException {
    Dataset unsharded = Dataset.prepare(WORKLOAD, cacheDirectory);
    Dataset sharded = Dataset.openSharded(WORKLOAD, cacheDirectory);
    for (Query query : new QueryMix(WORKLOAD.getQueries()).getVariants()) {
      AnswerVerifier verifier =
          new AnswerVerifier(query.sql(), unsharded.getReferenceAnswer(query));
      assertThat(verifier.findDifference(sharded.getReferenceAnswer(query)))
          .as(query.sql())
          .isEmpty();
    }
    try (Connection trivet = cluster.connect();
        Connection duckDb = unsharded.openDuckDb()) {
      for (Table table : WORKLOAD.getTables()) {
        String sql = "SELECT count(*) FROM " + table.name();
        assertThat(Jdbc.queryStrings(trivet, sql))
            .as(sql)
            .isEqualTo(Jdbc.queryStrings(duckDb, sql));
      }
    }
  }

  private String loadShard(InProcessCluster cluster, int shardIndex, int expectedStatus) {
    return runCommand(
        cluster, expectedStatus, "load-shard --shard-count=3 --shard-index=" + shardIndex);
  }

  private String runCommand(InProcessCluster cluster, int expectedStatus, String subcommand) {
    List<String> arguments =
        new ArrayList<>(
            List.of(("benchmark " + subcommand + " --scale-factor=0.03 --seed=5").split(" ")));
    arguments.add("--url=" + cluster.getUrl());
    arguments.add("--cache-directory=" + cacheDirectory);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int status =
        TrivetCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(arguments.toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }
}
