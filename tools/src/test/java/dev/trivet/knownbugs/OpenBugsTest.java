package dev.trivet.knownbugs;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenBugsTest extends SqlClientTestBase {
  @Test
  void sealGetsMemoryBesideAQueryThatFillsTheWorker() {
    long poolBytes = 48_000_000;
    MemoryPool pool = new MemoryPool(poolBytes);
    try (MemoryReservation hashTable = pool.createGrant(poolBytes).createReservation()) {
      assertThat(hashTable.tryResize(MemoryPool.getSpillableBytes(poolBytes))).isTrue();
      var seal = Futures.supplyAsync(() -> pool.awaitReservation(poolBytes / 8));

      assertBugShows(
          88,
          "the seal has its memory",
          () ->
              assertThat(Futures.awaitQuietly(List.of(seal), Duration.ofSeconds(1)))
                  .as("the seal has its memory")
                  .isTrue());
    }
  }

  @Test
  void unneededOperandFailsAsInPostgresql() throws SQLException {
    client.execute("CREATE TABLE unneeded_operands AS SELECT 1 AS n");

    assertBugShows(
        115,
        "error 22012.*not to be null",
        () ->
            client.assertError(
                "SELECT CASE WHEN n > 0 THEN n ELSE 1 / 0 END FROM unneeded_operands", "22012"));
  }

  @Test
  void subqueryBehindManyOthersRunsOnlyForUndecidedRows() throws SQLException {
    client.execute("CREATE TABLE decided_rows AS SELECT x FROM generate_series(0, 3) x");
    String conditions =
        IntStream.rangeClosed(-12, 0)
            .mapToObj("a.x IN (SELECT x - %d FROM decided_rows) OR "::formatted)
            .collect(Collectors.joining());
    String query =
        "SELECT count(*) FROM decided_rows a WHERE "
            + conditions
            + "EXISTS (SELECT FROM decided_rows b WHERE b.x = 100 / a.x)";

    assertBugShows(72, "division by zero", () -> client.execute(query));
  }

  @Test
  void sumOfRealsIsRoundedAtEachStepAsInPostgresql() {
    assertBugShows(
        87,
        "\\[\"1(\\.0)?\"]",
        () -> client.assertRows("SELECT sum(0.1::real) FROM generate_series(1, 10)", "1.0000001"));
  }
}
