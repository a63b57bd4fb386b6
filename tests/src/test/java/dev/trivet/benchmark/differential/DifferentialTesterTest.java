package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.Domain;
import dev.trivet.loader.SqlUrl;
import dev.trivet.optimizer.incremental.DerivedPlans;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class DifferentialTesterTest {
  /** One for each schema of the longer run. */
  private static final int CLIENT_COUNT = 5;

  @TempDir Path directory;

  @Test
  void generatedQueriesMatchDuckDb() throws IOException {
    assertClean(Reference.Kind.DUCKDB, 150);
  }

  @Test
  void generatedQueriesMatchPostgresql() throws IOException {
    assertClean(Reference.Kind.POSTGRESQL, 500);
  }

  @Test
  void generatedTablesHavePatternsAndPackedDomains() throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        Connection connection = cluster.connect()) {
      for (GeneratedTable table : new StarGenerator(new Choices(~0L), "").generateTables()) {
        Jdbc.execute(connection, String.join(";", table.getCreateStatements(true)));
      }

      for (String tableName : List.of("sales", "products")) {
        assertThat(getDomain(cluster, tableName, "code").pattern()).isNotNull();
        assertThat(getDomain(cluster, tableName, "padded_code").pattern()).isNotNull();
        assertThat(getDomain(cluster, tableName, "shelf").minimum()).isZero();
        assertThat(getDomain(cluster, tableName, "shelf").maximum()).isEqualTo(39);
      }
      assertThat(getDomain(cluster, "products", "note").pattern()).isNull();
    }
  }

  @Test
  void forcedShapeThatDoesNotRunIsReported() throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "CREATE TABLE t AS SELECT 1 AS id");
      Jdbc.execute(connection, "SET trivet.forced_optimizations = 'array_tables, cte_inlining'");
      ShapeCoverage coverage = new ShapeCoverage();

      coverage.countShapes(connection, "SELECT id FROM t");

      assertThat(coverage.findUnusedShapes()).containsExactly("array_tables", "cte_inlining");
    }
  }

  @Test
  void shrinkerKeepsOnlyWhatTheFailureNeeds() throws SQLException {
    Choices choices = new Choices(1);
    List<GeneratedTable> tables = new SchemaGenerator(choices, "").generateTables();
    String culprit = tables.get(2).rows().getLast();
    Sql predicate =
        Sql.joinDroppable(" AND ", List.of(Sql.of("id > 0"), Sql.of("k1 = 1"), Sql.of("k2 < 9")));
    TestCase testCase =
        new TestCase(
            tables,
            TestCase.generateSettings(choices),
            Sql.of("SELECT * FROM t2 WHERE %s", predicate));
    Outcome failure = new Outcome(Verdict.WRONG_ANSWER, "expected 1 rows, got 0");
    Shrinker.Runner runner =
        candidate ->
            Stream.of("k1 = 1", "batch_row_count", culprit)
                    .allMatch(candidate.formatScript("")::contains)
                ? failure
                : new Outcome(Verdict.EQUAL_ROWS, "");

    List<String> script = new Shrinker(runner, testCase, failure).shrink().lines().toList();

    assertThat(script)
        .hasSize(6)
        .contains("  " + culprit + ";")
        .endsWith("SELECT * FROM t2 WHERE k1 = 1;");
  }

  private static Domain getDomain(InProcessCluster cluster, String tableName, String columnName) {
    try (CatalogSnapshot snapshot =
        cluster.getCoordinator("coordinator-0").getCatalog().openSnapshot()) {
      Table table =
          snapshot.getTables().stream()
              .filter(candidate -> candidate.name().equals(tableName))
              .findFirst()
              .orElseThrow();
      int index =
          table.layout().columns().stream()
              .map(column -> column.name())
              .toList()
              .indexOf(columnName);
      return table.statistics().columns().get(index).domain();
    }
  }

  private void assertClean(Reference.Kind reference, int queryCount) throws IOException {
    long internalErrorCount = DerivedPlans.getInternalErrorCount();
    InProcessOptions shape =
        DifferentialTester.describeCluster(3, 2, DifferentialTester.SLOW_BYTES_PER_SECOND);
    try (InProcessCluster cluster = InProcessCluster.start(directory, shape)) {
      DifferentialTester.Options options =
          new DifferentialTester.Options(
              reference, 0, queryCount, CLIENT_COUNT, Path.of("target", "differential"));
      DifferentialTester tester =
          new DifferentialTester(SqlUrl.parse(cluster.getUrl()), options, System.out);
      DifferentialTester.Report report = tester.run();
      assertThat(report.failureCount()).as("failures, written to target/differential").isZero();
      assertThat(report.nonEmptyCount()).isGreaterThanOrEqualTo(queryCount / 2);
      assertThat(tester.findUnusedShapes()).as("forced optimizations that never ran").isEmpty();
      assertThat(tester.findUncomparedRules())
          .as("rules that no query ran with and without")
          .isEmpty();
      assertThat(tester.findUnusedCacheOutcomes()).as("cache outcomes of no query").isEmpty();
      assertThat(DerivedPlans.getInternalErrorCount())
          .as("errors of derived plans")
          .isEqualTo(internalErrorCount);
    }
  }
}
