package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.tpc.TpchWorkload;
import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the workloads on the nodes and disks of small-5, and compares each answer with the
 * reference.
 */
@Execution(ExecutionMode.CONCURRENT)
class WorkloadsTest {
  private static final List<String> STRATEGIES =
      List.of("balanced", "left_deep", "right_deep", "segmented_by_memory", "materialize_all");

  @TempDir static Path cacheDirectory;
  @TempDir Path clusterDirectory;

  @ParameterizedTest
  @EnumSource(Layout.class)
  void siltmarkIsRightUnderEveryStrategy(Layout layout) throws IOException, SQLException {
    Dataset dataset = Dataset.prepare(new SiltmarkWorkload(0.02, 7), cacheDirectory);
    Map<String, List<String>> shapes = new HashMap<>();
    try (InProcessCluster cluster = startAndLoad(dataset, layout);
        Connection connection = cluster.connect()) {

      // With memory for all hash tables at once, segmented_by_memory has nothing to cut.
      Jdbc.execute(connection, "SET trivet.query_memory_bytes = 100000");
      for (String strategy : STRATEGIES) {
        Jdbc.execute(connection, "SET trivet.strategy = " + strategy);
        verifyQueries(dataset, connection, strategy);
        shapes.put(strategy, explainQueries(dataset, connection));
      }
    }

    assertThat(shapes.values()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @Tag("external")
  @CsvSource({
    "freight, freight/queries, KEYED",
    "siltmark-text, siltmark-text/queries, RANDOM",
    "siltmark, analyst, KEYED",
    "siltmark, reports, RANDOM"
  })
  void directoryWorkloadIsRight(String name, String queryDirectory, Layout layout)
      throws IOException, SQLException {
    Path root = WorkloadDirectory.findDirectory();
    Workload workload =
        name.equals(SiltmarkWorkload.NAME)
            ? new SiltmarkWorkload(0.01, 7, root.resolve(queryDirectory))
            : DirectoryWorkload.readDirectory(
                root.resolve(name), 0.01, 7, root.resolve(queryDirectory));
    Dataset dataset = Dataset.prepare(workload, cacheDirectory);
    try (InProcessCluster cluster = startAndLoad(dataset, layout);
        Connection connection = cluster.connect()) {
      verifyQueries(dataset, connection, "balanced");
    }
  }

  @Test
  void tpchIsRight() throws IOException, SQLException {
    Dataset dataset = Dataset.prepare(new TpchWorkload(0.01), cacheDirectory);
    try (InProcessCluster cluster = startAndLoad(dataset, Layout.KEYED);
        Connection connection = cluster.connect()) {
      verifyQueries(dataset, connection, "balanced");
    }
  }

  @Test
  @Tag("external")
  void shapesCommandSkipsEqualPlansAndResumes() {
    String[] command = {
      "shapes",
      "--variants=right_deep,segmented_by_memory,published,plan_for_flash-40,no_replication",
      "--charts=" + clusterDirectory,
      "--cutoff=0",
      "--results=" + clusterDirectory.resolve("shapes.txt")
    };
    try (InProcessCluster cluster = startCluster()) {
      String first = runBenchmark(cluster, 0, command);
      assertThat(first)
          .containsPattern("q01 +segmented_by_memory +same_plan")
          .containsPattern("q09 +published +measured")
          .contains("regret: ", "the mean link delivered");
      assertThat(clusterDirectory.resolve("small-5-keyed-q01.svg"))
          .content()
          .contains("published: 1-disk workers");
      assertThat(
              runBenchmark(cluster, 0, command).lines().filter(line -> line.startsWith("small-5/")))
          .containsExactlyElementsOf(
              first.lines().filter(line -> line.startsWith("small-5/")).toList());
    }
  }

  @Test
  void commandReusesLoadedDataAndRefusesOtherData() {
    try (InProcessCluster cluster = startCluster()) {
      assertThat(runCommand(cluster, "keyed", 0))
          .contains("loaded", "2 of 2 answers equal the reference")
          .containsPattern("predicted within 2x of the measured time: [0-2] of 2 queries")
          .containsPattern("stored: \\d+ bytes, Parquet: \\d+ bytes, ratio 0\\.\\d+")
          .matches("(?s).*\ngeometric mean: [0-9.]+ s measured \\([0-9.]+ s projected\\)\n");
      assertThat(runCommand(cluster, "keyed", 0)).doesNotContain("loaded");
      assertThat(runBenchmark(cluster, 1, "queries", "--timeout=0.001"))
          .contains("FAILED: 57014", "geometric mean: Infinity");
      assertThat(runBenchmark(cluster, 1, "queries", "--workload=missing"))
          .contains("workload \"missing\" is not a directory with schema.sql");
      assertThat(runCommand(cluster, "random", 1)).contains("in the keyed layout, not");

      for (int run = 0; run < 2; run++) {
        assertThat(runBenchmark(cluster, 0, "load", "--rate=3", "--arrivals=4", "--connections=2"))
            .containsPattern("all +4 ")
            .containsPattern("loads +[1-9]");
      }
      String adHocOption =
          "--ad-hoc-directory=" + WorkloadDirectory.findDirectory().resolve("reports");
      assertThat(runBenchmark(cluster, 0, "load", "--arrivals=8", "--connections=2", adHocOption))
          .containsPattern("\n\\+d\\d+ +[1-7] ")
          .containsPattern("\nq0[19] +[1-7] ");
      assertThat(runCommand(cluster, "keyed", 1)).contains("has added sales to this cluster");
    }
  }

  private static String runCommand(InProcessCluster cluster, String layout, int expectedStatus) {
    return runBenchmark(
        cluster, expectedStatus, "queries", "--compare-parquet", "--layout=" + layout);
  }

  private static String runBenchmark(
      InProcessCluster cluster, int expectedStatus, String... subcommand) {
    List<String> arguments = new ArrayList<>(List.of("benchmark"));
    arguments.addAll(List.of(subcommand));
    arguments.addAll(
        List.of(
            "--profile=small-5",
            "--scale-factor=0.02",
            "--seed=7",
            "--queries=q01,q09",
            "--runs=1",
            "--url=" + cluster.getUrl(),
            "--cache-directory=" + cacheDirectory));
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

  private InProcessCluster startCluster() {
    return InProcessCluster.start(
        clusterDirectory, InProcessOptions.ofWorkers(5).withDiskCounts(2, 2, 2, 2, 1));
  }

  private InProcessCluster startAndLoad(Dataset dataset, Layout layout) throws SQLException {
    InProcessCluster cluster = startCluster();
    DatasetLoader loader = new DatasetLoader(cluster.getUrl(), dataset, layout);
    loader.loadTables(loader.createTables());
    return cluster;
  }

  private static void verifyQueries(Dataset dataset, Connection connection, String strategy)
      throws IOException, SQLException {
    for (Query query : dataset.workload().getQueries()) {
      AnswerVerifier verifier = new AnswerVerifier(query.sql(), dataset.getReferenceAnswer(query));
      assertThat(verifier.findDifference(Answer.fetch(connection, query.sql())))
          .as("%s under %s", query.name(), strategy)
          .isEmpty();
    }
  }

  /** Returns each query's segments, as their join counts and boundaries. */
  private static List<String> explainQueries(Dataset dataset, Connection connection)
      throws SQLException {
    List<String> shapes = new ArrayList<>();
    for (Query query : dataset.workload().getQueries()) {
      String json =
          Jdbc.queryStrings(connection, "EXPLAIN (FORMAT JSON) " + query.sql()).getFirst();
      JsonNode segments = JsonMapper.shared().readTree(json).required("segments");
      shapes.add(
          segments
              .valueStream()
              .map(segment -> segment.get("join_count") + ":" + segment.get("output"))
              .toList()
              .toString());
    }
    return shapes;
  }
}
