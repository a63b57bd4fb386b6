package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DashboardTrafficTest {
  private static final SiltmarkWorkload WORKLOAD = new SiltmarkWorkload(0.01, 3);

  @TempDir static Path directory;

  @Test
  void fourInFiveArrivalsRepeatAText() throws Exception {
    List<Query> queries =
        new DashboardTraffic(3000, 1)
            .drawArrivals(Dataset.prepare(WORKLOAD, directory), 1).stream()
                .map(Arrival::query)
                .toList();
    assertThat(queries).hasSizeBetween(2850, 3150);
    assertThat(queries.stream().distinct()).hasSizeBetween(540, 660);
    assertThat(queries.stream().map(Query::name).distinct()).hasSize(30);
  }

  @Test
  void verifiesEveryTileAgainstItsSnapshots() throws Exception {
    Dataset dataset = Dataset.prepare(WORKLOAD, directory);
    NewSales newSales = new NewSales(WORKLOAD, dataset);
    try (InProcessCluster cluster =
            InProcessCluster.start(directory.resolve("cluster"), InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(cluster.connect())) {
      DatasetLoader loader =
          new DatasetLoader(cluster.getUrl(), dataset, DatasetLoader.Layout.KEYED);
      loader.loadTables(loader.createTables());
      assertThat(runBenchmark(cluster, newSales, 200, true))
          .contains("repeat after a load")
          .doesNotContain("Infinity");
      client.execute("UPDATE sales SET net_amount = net_amount + 1");
      assertThat(runBenchmark(cluster, newSales, 10, false)).containsPattern("_\\w+ failed: ");
    }
  }

  private static String runBenchmark(
      InProcessCluster cluster, NewSales newSales, double tilesPerHour, boolean expectsSuccess)
      throws Exception {
    StringWriter output = new StringWriter();
    LoadBenchmark benchmark =
        new LoadBenchmark(
            newSales,
            WORKLOAD.getQueries().subList(0, 1),
            new LoadBenchmark.Options(
                List.of(new TrafficPattern.Poisson(4, 4, 1)),
                List.of(),
                new DashboardTraffic(tilesPerHour, 1),
                2,
                1200,
                0,
                Map.of(),
                null),
            new PrintWriter(output));
    benchmark.run(cluster.getUrl());
    assertThat(benchmark.printReport()).as("%s", output).isEqualTo(expectsSuccess);
    return output.toString();
  }
}
