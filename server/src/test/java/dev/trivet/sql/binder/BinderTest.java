package dev.trivet.sql.binder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.TestCatalogs;
import dev.trivet.sql.TestSession;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.SqlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the shape of plans. The SQL files in module {@code tools} check their results. */
final class BinderTest {
  private static final Path WORKLOAD = Path.of("..", "workload");
  private static final Placement PLACEMENT =
      Placement.create(List.of(new Placement.Node("w0", "a", 1), new Placement.Node("w1", "b", 1)));
  private static final CatalogSnapshot SNAPSHOT =
      createSnapshot(
          "CREATE TABLE t (a int, b bigint, c varchar(5), d numeric(9,2), e date);"
              + "CREATE TABLE u (a int, x int)");

  @Test
  void workloadQueriesBindToOneScanPerTableReference() throws IOException {
    CatalogSnapshot snapshot = createSnapshot(Files.readString(WORKLOAD.resolve("schema.sql")));
    int[] tableCounts = {6, 9, 7, 8, 7, 7, 10, 6, 7, 8, 8, 7};
    for (int index = 0; index < tableCounts.length; index++) {
      String sql = Files.readString(WORKLOAD.resolve("queries/q%02d.sql".formatted(index + 1)));
      assertThat(streamNodes(TestCatalogs.bindQuery(snapshot, sql).root()))
          .filteredOn(PlanNode.Scan.class::isInstance)
          .hasSize(tableCounts[index]);
    }
  }

  @Test
  void planAfterAnErrorCopiesNoInputForAKeyThatHasNotFailed() {
    BoundQuery query =
        TestCatalogs.bindQuery(SNAPSHOT, "SELECT count(*) FROM t JOIN u ON t.c::int = u.a");
    TrivetException keyError = new TrivetException(SqlState.DIVISION_BY_ZERO, "division by zero");

    PlanNode plan = requireNonNull(query.guardedQuery()).runAfterError(keyError, BoundQuery::root);

    assertThat(streamNodes(plan)).filteredOn(PlanNode.Scan.class::isInstance).hasSize(2);
  }

  @Test
  void coalesceWithAnUntypedNullDeclaresNoModifiers() {
    String sql =
        "SELECT coalesce(d, NULL), coalesce(NULL, d), coalesce(1::numeric(9,2), NULL) FROM t";
    assertThat(TestCatalogs.bindQuery(SNAPSHOT, sql).declaredTypes())
        .containsOnly(DataType.NUMERIC);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a) | SEMI(t, u)
          WHERE NOT EXISTS (SELECT DISTINCT x FROM u WHERE u.a = t.a LIMIT 1) | ANTI(t, u)
          WHERE a IN (SELECT x FROM u) | SEMI(t, u)
          WHERE a + 1 NOT IN (SELECT x FROM u) | ANTI(INNER(t, u), u)
          WHERE a > ALL (SELECT x FROM u) | INNER(t, u)
          WHERE b = 1 OR EXISTS (SELECT 1 FROM u WHERE u.a = t.a) | MARK(t, u)
          WHERE b = (SELECT x FROM u WHERE u.a = t.a) | SINGLE(t, u)
          WHERE b = (SELECT max(x) FROM u) | INNER(t, u)
          WHERE b = (SELECT 2 * count(*) FROM u WHERE u.a = t.a) | LEFT(t, u)
          WHERE b = (SELECT a + 1) | t
          WHERE b = (SELECT x FROM u WHERE u.a = t.a ORDER BY x LIMIT 1) | SINGLE(t, INNER(u, t))
          , LATERAL (SELECT x + b FROM u WHERE u.a = t.a) s | INNER(t, u)
          """)
  void subqueriesBecomeJoins(String clauses, String expected) {
    assertThat(describeJoins(TestCatalogs.bindQuery(SNAPSHOT, "SELECT * FROM t " + clauses).root()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 FROM t WHERE a = $1 AND e < $2 AND d > $3 LIMIT $4 | integer, date, numeric, bigint
          SELECT $1, $2::smallint, c LIKE $3 FROM t WHERE $4 | text, smallint, text, boolean
          SELECT a + $1 FROM t WHERE b IN ($2, $3) GROUP BY a + $1 | integer, bigint, bigint
          SELECT a FROM t UNION SELECT $1 | integer
          SELECT date_trunc($1, e), sum(a) OVER (ROWS $2 PRECEDING) FROM t | text, bigint
          INSERT INTO t VALUES ($1, $2, $3, $4) | integer, bigint, text, numeric
          INSERT INTO t (e, a) SELECT $1, $2 | date, integer
          """)
  void parameterTypesAreInferred(String sql, String expected) {
    Parameters parameters = Parameters.ofTypes(List.of());
    Binder binder = new Binder(SNAPSHOT, TestSession.INSTANCE, parameters);
    if (SqlParser.parse(sql).getFirst().statement() instanceof Statement.Insert insert) {
      binder.bindInsert(insert);
    } else {
      binder.bindQuery(SqlParser.parseQuery(sql));
    }
    assertThat(parameters.getTypes()).hasToString("[" + expected + "]");
  }

  @Test
  void outputsHavePostgresNames() {
    String sql =
        "SELECT a, a + 1, t.b::text, 1::int, count(*) OVER (), CASE WHEN true THEN 1 END,"
            + " (SELECT x FROM u), EXISTS (SELECT 1), trim(c), DATE '2020-01-01', a \"A b\" FROM t";
    assertThat(TestCatalogs.bindQuery(SNAPSHOT, sql).names())
        .containsExactly(
            "a", "?column?", "b", "int4", "count", "case", "x", "exists", "btrim", "date", "A b");
  }

  @Test
  void statementsThatExpandBeyondALimitAreRefused() {
    String doublingTables =
        IntStream.range(1, 40)
            .mapToObj(n -> ", w%d AS (SELECT 1 FROM w%d x, w%d y)".formatted(n, n - 1, n - 1))
            .collect(Collectors.joining());
    for (String sql :
        List.of(
            "WITH w0 AS (SELECT 1)" + doublingTables + " SELECT * FROM w39",
            "SELECT 1 FROM t" + " UNION ALL SELECT 1 FROM t".repeat(300),
            "SELECT "
                + "(".repeat(60)
                + "(a > 0)"
                + " BETWEEN true AND false)".repeat(60)
                + " FROM t",
            "SELECT " + "nullif(".repeat(60) + "a" + ", b)".repeat(60) + " FROM t",
            "SELECT 1 FROM t GROUP BY CUBE (" + "a, ".repeat(20) + "b)")) {
      TrivetException error =
          catchThrowableOfType(TrivetException.class, () -> TestCatalogs.bindQuery(SNAPSHOT, sql));
      assertThat(error.getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
  }

  private static CatalogSnapshot createSnapshot(String script) {
    return CatalogSnapshot.of(PLACEMENT, TestCatalogs.createTables(script), List.of());
  }

  private static Stream<PlanNode> streamNodes(PlanNode plan) {
    return Stream.concat(
        Stream.of(plan), plan.children().stream().flatMap(BinderTest::streamNodes));
  }

  private static String describeJoins(PlanNode plan) {
    String children =
        plan.children().stream().map(BinderTest::describeJoins).collect(Collectors.joining(", "));
    return switch (plan) {
      case PlanNode.Scan scan -> scan.tableName();
      case PlanNode.Join join -> join.type() + "(" + children + ")";
      default -> children;
    };
  }
}
