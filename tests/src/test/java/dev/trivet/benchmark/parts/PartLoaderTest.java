package dev.trivet.benchmark.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.DuckDb;
import dev.trivet.benchmark.OracleReference;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.generator.DuckDbView;
import dev.trivet.benchmark.generator.TableGenerator;
import dev.trivet.benchmark.oracle.Oracle;
import dev.trivet.benchmark.oracle.OraclePart;
import dev.trivet.benchmark.oracle.PartialResult;
import dev.trivet.benchmark.parts.PartQueue.Claim;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class PartLoaderTest {
  private static final SiltmarkWorkload WORKLOAD = new SiltmarkWorkload(0.03, 5);
  private static final String LOAD_PARTS = "load-parts --part-rows=50000 --takeover-timeout=2";
  private static final String QUERIES = "queries --profile=terabyte-24 --warmups=0 --runs=1";

  @TempDir Path cacheDirectory;
  @TempDir Path clusterDirectory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = InProcessCluster.start(clusterDirectory, InProcessOptions.ofWorkers(3));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void concurrentMachinesLoadEachRowOnceAndTheClientNeedsNoFile() throws SQLException {
    List<String> outputs =
        Futures.awaitAll(
            IntStream.range(0, 4)
                .mapToObj(_ -> Futures.supplyAsync(() -> runCommand(0, LOAD_PARTS)))
                .toList());
    assertThat(outputs.stream().flatMap(String::lines).filter(line -> line.contains(": committed")))
        .hasSameSizeAs(createQueue().parts());
    assertThat(runCommand(0, LOAD_PARTS)).startsWith("all ");
    assertThat(runCommand(1, LOAD_PARTS + " --layout=random")).contains("keyed layout, not");
    try (Connection trivet = cluster.connect();
        Connection duckDb = DuckDb.openWithoutSpills(500_000_000)) {
      for (Table table : WORKLOAD.getTables()) {
        TableGenerator generator = WORKLOAD.createGenerator(table.name());
        DuckDbView.defineView(duckDb, generator, generator.getIds());
        String sql = "SELECT * FROM " + table.name();
        assertThat(Answer.fetchChecksum(trivet, sql))
            .as(sql)
            .isEqualTo(Answer.fetchChecksum(duckDb, sql));
      }
    }
    assertThat(runCommand(0, QUERIES)).contains("12 of 12 answers equal the reference");
    assertThat(
            runCommand(
                0,
                "load --profile=terabyte-24 --warmups=0 --rate=20 --arrivals=24 --connections=2"))
        .containsPattern("all +24 ")
        .containsPattern("loads +[1-9]");
    assertThat(cacheDirectory).isDirectoryNotContaining(Files::isDirectory);
  }

  @Test
  void partsOfADeadAndOfAStalledMachineAreTakenOver() throws SQLException, InterruptedException {
    PartQueue queue = createQueue();
    Part abandoned = findPart(queue, "sales-0");
    assertThat(queue.claimPart(abandoned, Claim.NONE)).isTrue();
    assertThat(queue.claimPart(abandoned, Claim.NONE)).isFalse();
    Part delayed = findPart(queue, "sales-1");
    CountDownLatch started = new CountDownLatch(1);
    Part stalling =
        new Part(
            delayed.name(),
            delayed.rowCount(),
            (_, _) -> {
              started.countDown();
              return Futures.await(new CompletableFuture<Boolean>());
            });
    CompletableFuture<String> stalledOutput = Futures.supplyAsync(() -> loadOnePart(stalling));
    started.await();
    assertThat(runCommand(1, QUERIES)).contains("parts are not loaded");

    assertThat(runCommand(0, LOAD_PARTS))
        .contains(abandoned.name() + ": committed", delayed.name() + ": committed");
    assertThat(Futures.await(stalledOutput)).contains("finished by another machine");
    assertThat(runCommand(0, QUERIES)).contains("12 of 12 answers equal the reference");
  }

  @Test
  void failedPartIsRepeated() throws SQLException {
    Part part = findPart(createQueue(), "sales-0");
    AtomicInteger attemptCount = new AtomicInteger();
    Part.Action failingOnce =
        (label, threadCount) -> {
          if (attemptCount.incrementAndGet() == 1) {
            throw new TrivetException(SqlState.CONNECTION_FAILURE, "injected");
          }
          return part.action().commitLoad(label, threadCount);
        };
    assertThat(loadOnePart(new Part(part.name(), part.rowCount(), failingOnce)))
        .contains("retrying after an error: injected", part.name() + ": committed");
  }

  @Test
  void resultOfManyChunksIsStoredOnceAndAMissingOneIsReported() throws IOException, SQLException {
    PartQueue _ = createQueue();
    OraclePart part = new Oracle(new Siltmark(30_000, 1)).createRepetitionPart(0, 50_000);
    PartialResult result = OracleReference.computeResult(List.of(part), 1);
    assertThat(result.encodeBytes().length).isGreaterThan(Batch.MAX_STRING_BYTES);
    ResultTable table = new ResultTable(cluster.getUrl());
    assertThat(table.storeResult(0, result, "large")).isTrue();
    assertThat(table.storeResult(0, result, "large")).isFalse();
    assertThat(table.mergeResults(1).encodeBytes()).isEqualTo(result.encodeBytes());
    assertThatCode(() -> table.mergeResults(2)).hasMessageContaining("part_index 1");
  }

  @Test
  void clusterThatAnotherBenchmarkLoadedIsRefused() {
    runCommand(0, QUERIES + " --queries=q10");
    assertThat(runCommand(1, LOAD_PARTS)).contains("load-parts needs an empty one");
    assertThat(runCommand(2, "load-parts --part-rows=1")).contains("at least 10000");
  }

  private PartQueue createQueue() throws SQLException {
    PartPlan plan = PartPlan.createPlanOnce(cluster.getUrl(), WORKLOAD, Layout.KEYED, 50_000L);
    return new PartQueue(cluster.getUrl(), plan.listParts());
  }

  private static Part findPart(PartQueue queue, String name) {
    return queue.parts().stream().filter(part -> part.name().equals(name)).findAny().orElseThrow();
  }

  private String loadOnePart(Part part) {
    Writer output = new StringWriter();
    PartQueue queue = new PartQueue(cluster.getUrl(), List.of(part));
    assertThatCode(
            new PartLoader(queue, 1, Duration.ofSeconds(2), new PrintWriter(output))::loadParts)
        .doesNotThrowAnyException();
    return output.toString();
  }

  private String runCommand(int expectedStatus, String subcommand) {
    List<String> arguments =
        new ArrayList<>(
            List.of(("benchmark " + subcommand + " --scale-factor=0.03 --seed=5").split(" ")));
    arguments.add("--url=" + cluster.getUrl());
    if (!subcommand.startsWith("load-parts")) {
      arguments.add("--cache-directory=" + cacheDirectory);
    }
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
