package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class DifferentialTesterTest {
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

  private void assertClean(Reference.Kind reference, int queryCount) throws IOException {
    InProcessOptions shape =
        DifferentialTester.describeCluster(3, 2, DifferentialTester.SLOW_BYTES_PER_SECOND);
    try (InProcessCluster cluster = InProcessCluster.start(directory, shape)) {
      DifferentialTester.Options options =
          new DifferentialTester.Options(
              reference, 0, queryCount, 2, Path.of("target", "differential"));
      DifferentialTester tester =
          new DifferentialTester(SqlUrl.parse(cluster.getUrl()), options, System.out);
      DifferentialTester.Report report = tester.run();
      assertThat(report.failureCount()).as("failures, written to target/differential").isZero();
      assertThat(report.nonEmptyCount()).isGreaterThanOrEqualTo(queryCount / 2);
      assertThat(tester.findUnusedShapes()).as("forced optimizations that never ran").isEmpty();
    }
  }
}
