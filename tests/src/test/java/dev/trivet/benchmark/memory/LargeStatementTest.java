package dev.trivet.benchmark.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.memory.LargeStatementCheck.Report;
import dev.trivet.benchmark.memory.LongStringQueries.Operator;
import dev.trivet.benchmark.memory.LongStringQueries.Source;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.ProcessClusters;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each run also requires that every node survives, and that a concurrent join never fails. */
@Tag("external")
class LargeStatementTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = ProcessClusters.startCluster(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
    cluster.close();
  }

  static Stream<LargeStatement> listFittingStatements() {
    return Stream.of(
        LargeStatement.ofSql(
            "a top-N over a join with long strings",
            "SELECT body FROM numbers JOIN documents USING (k) ORDER BY note LIMIT 5",
            5L * LargeTables.BODY_LENGTH),
        createQuery("count(*) FILTER (WHERE %s)", 20_000, "(id > -# AND k - # = 98)", " OR ", 25),
        createQuery("sum(CASE %s END)", 20_000, "WHEN k - # = 98 THEN #", " ", 25),
        createQuery("%s", 250, "count(DISTINCT k % 2 + #)", ", ", 500),
        LongStringQueries.create(Source.FUNCTION, Operator.SORT, 4_000_000, 300_000_000),
        LongStringQueries.create(Source.CONSTANT, Operator.TOP, 500_000, 2_000_000_000),
        SessionObjects.create(SessionObjects.Kind.OPEN_COPY, 1, 9_000_000).withSessionCount(40));
  }

  static Stream<LargeStatement> listOversizedStatements() {
    return Stream.of(
        LongStringQueries.create(Source.FUNCTION, Operator.COLUMNS, 1_000_000, 2_000_000_000),
        LongStringQueries.create(Source.SERIES, Operator.COLUMNS, 1_000_000, 2_000_000_000),
        LargePlanQueries.create(LargePlanQueries.Kind.FOLDED_CONSTANTS, 100, 100),
        LargePlanQueries.create(LargePlanQueries.Kind.FOLDED_CONSTANTS, 1500, 100),
        LargePlanQueries.create(LargePlanQueries.Kind.IN_VALUES, 900_000, 100).withSessionCount(4),
        SessionObjects.create(SessionObjects.Kind.PREPARED_STATEMENTS, 86, 15_000_000),
        SessionObjects.create(SessionObjects.Kind.UNCOMMITTED_VIEWS, 86, 15_000_000),
        SessionObjects.create(SessionObjects.Kind.CURSORS, 100, 2_000_000).withSessionCount(4));
  }

  @ParameterizedTest
  @MethodSource("listFittingStatements")
  void largeStatementSucceeds(LargeStatement statement) throws SQLException {
    assertThat(runCheck(_ -> statement, 1).succeededCount()).isEqualTo(statement.sessionCount());
  }

  @ParameterizedTest
  @MethodSource("listOversizedStatements")
  void oversizedStatementFailsAlone(LargeStatement statement) throws SQLException {
    assertThat(runCheck(_ -> statement, 1).refusedCount()).isEqualTo(statement.sessionCount());
  }

  @Test
  void generatedStatementsStopNoNodeAndNoOtherSession() throws SQLException {
    assertThat(runCheck(LargeStatementGenerator::generateStatement, 30).succeededCount())
        .isGreaterThan(20);
  }

  /**
   * Returns a query over full batches, with {@code count} terms that each have their number for
   * {@code #}.
   */
  private static LargeStatement createQuery(
      String selectList, int count, String term, String separator, long expectedSum) {
    return LargeStatement.ofSql(
        term,
        "SELECT "
            + selectList.formatted(LargeTables.repeatTerm(count, term, separator))
            + " FROM (SELECT id, k FROM numbers ORDER BY id LIMIT 2500) t",
        expectedSum);
  }

  private static Report runCheck(IntFunction<LargeStatement> generator, int count)
      throws SQLException {
    Report report =
        new LargeStatementCheck(cluster, System.out).runStatements(generator, 0, count, 2);
    assertThat(report.violations()).isEmpty();
    return report;
  }
}
