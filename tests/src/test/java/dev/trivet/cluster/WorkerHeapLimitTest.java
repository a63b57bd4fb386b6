package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A model of a large worker: its collector, a heap of 1.15 times {@code memory_bytes} beside the
 * JVM's own 40 MB, and regions that are as large in relation to an aggregate's arrays.
 */
@Tag("external")
class WorkerHeapLimitTest {
  private static ProcessFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture =
        ProcessFixture.start(
            directory,
            "-XX:-UseParallelGC -XX:-UseSerialGC -XX:+UseG1GC -Xmx600m -Xmn24m"
                + " -XX:G1HeapRegionSize=1m -XX:G1ReservePercent=3");
    try (SqlClient client = fixture.openClient()) {
      client.execute(
          """
          CREATE TABLE customers AS
          SELECT i::bigint, md5(i::text) AS name FROM generate_series(0, 99999) i;
          CREATE TABLE days AS SELECT j::bigint FROM generate_series(100, 299) j;
          CREATE VIEW orders AS SELECT i * 1000 + j AS id, repeat(name, 6) || j AS address
          FROM customers, days WHERE j < 125;
          CREATE TABLE documents AS
          SELECT i AS id, repeat(md5(i::text), 120000) AS body FROM generate_series(1, 2) i
          """);
    }
  }

  @AfterEach
  void checkNodes() {
    fixture.assertNodesAreRunning();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void joinSpillsABuildSideWithText() {
    assertThat(
            fixture.queryOutcome(
                """
                SELECT count(*), sum(length(a.address || b.address))
                FROM orders a FULL JOIN orders b USING (id)
                """))
        .isEqualTo("2500000|975000000");
  }

  @Test
  void aggregateSpillsIntegerGroups() {
    assertThat(
            fixture.queryOutcome(
                """
                SELECT count(*), max(total), min(last_day), max(row_count) FROM (
                  SELECT i * 10007 + j * 7, sum(i) total, max(j) last_day, count(*) row_count
                  FROM customers, days GROUP BY 1) baskets
                """))
        .isEqualTo("20000000|99999|100|1");
  }

  @Test
  void aggregateAndWindowSpillText() {
    assertThat(fixture.queryOutcome("SELECT count(DISTINCT address) FROM orders"))
        .isEqualTo("2500000");
    assertThat(
            fixture.queryOutcome(
                "SELECT max(n) FROM (SELECT rank() OVER (ORDER BY address) n FROM orders) ranks"))
        .isEqualTo("2500000");
  }

  @Test
  void regularExpressionsKeepNoSearchedText() {
    String conditions = repeatTerm(200, "body ~ 'keyword#'", " OR ");
    assertThat(fixture.queryOutcome("SELECT count(*) FROM documents WHERE " + conditions))
        .isEqualTo("0");
  }

  static Stream<String> listOversizedStrings() {
    return Stream.of(
        "length(concat(%s))".formatted(repeatTerm(99, "body", ", ")),
        "length(concat_ws(body, %s))".formatted(repeatTerm(99, "id", ", ")),
        "length(" + "quote_literal(".repeat(40) + "id::text" + ")".repeat(41),
        "length(" + "quote_ident(".repeat(40) + "id::text" + ")".repeat(41),
        repeatTerm(20, "length(to_char(DATE '2020-01-01' + #, body))", " + "),
        repeatTerm(40, "length(to_char(DATE '2020-01-01' + #, left(body, 900000)))", " + "));
  }

  @ParameterizedTest
  @MethodSource("listOversizedStrings")
  void oversizedStringFailsAlone(String expression) {
    assertThat(fixture.queryOutcome("SELECT " + expression + " FROM documents"))
        .isIn("53200", "54000");
  }

  private static String repeatTerm(int count, String term, String separator) {
    return IntStream.range(0, count)
        .mapToObj(index -> term.replace("#", Integer.toString(index)))
        .collect(Collectors.joining(separator));
  }
}
