package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.View;
import dev.trivet.knownbugs.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Catalog format 2 replaced a view without recording its former columns in those that read it. */
class LegacyViewTest extends LoadFixture {
  @BeforeEach
  void startSmallCluster() {
    startCluster(1, 1);
  }

  /** The reader's stored names are a and c, which a column list may have assigned. */
  @Test
  void storedColumnKeepsItsValues() throws SQLException {
    for (String sql :
        List.of(
            "SELECT *, 3 AS c FROM base",
            "SELECT *, 3 FROM base",
            "SELECT * FROM (SELECT a, 3 AS x, b AS c FROM base) grown")) {
      assertThat(readAfterReplacement(sql)).as(sql).containsExactly("3");
    }
  }

  @Test
  void columnAfterAStarKeepsItsName() throws SQLException {
    readAfterReplacement("SELECT *, 3 AS c FROM base");
    try (Connection connection = cluster.connect()) {
      assertThat(Jdbc.queryStrings(connection, "SELECT c FROM reader")).containsExactly("3");
    }
  }

  @Test
  void outerNameIsNotCapturedByAnAddedColumn() throws SQLException {
    List<String> values =
        readAfterReplacement("SELECT 1 AS a, (SELECT b FROM base) AS c FROM (SELECT 3 AS b) o");

    ExpectedFailure.assertBugShows(84, "\"2\"", () -> assertThat(values).containsExactly("3"));
  }

  private List<String> readAfterReplacement(String readerSql) throws SQLException {
    List<View> definitions =
        List.of(
            new View("base", "SELECT 1 AS a", List.of("a"), List.of()),
            new View("reader", readerSql, List.of("a", "c"), List.of("base")),
            new View("base", "SELECT 1 AS a, 2 AS b", List.of("a", "b"), List.of()));
    cluster
        .getCoordinator(COORDINATOR)
        .getCatalog()
        .commitChanges(
            definitions.stream().map(view -> new Change.CreateView(view, true)).toList());
    try (Connection connection = cluster.connect()) {
      return Jdbc.queryStrings(
          connection, "SELECT second_column FROM reader r (first_column, second_column)");
    }
  }
}
