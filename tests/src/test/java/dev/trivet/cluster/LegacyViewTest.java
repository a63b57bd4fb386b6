package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.View;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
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

  /** A documented limit: the catalog equals one in which the reader was created last. */
  @Test
  void addedColumnCapturesAnOuterName() throws SQLException {
    String readerSql = "SELECT 1 AS a, (SELECT b FROM base) AS c FROM (SELECT 3 AS b) o";
    List<String> values = readAfterReplacement(readerSql);

    assertThat(values).containsExactly("2");
    var catalog = cluster.getCoordinator(COORDINATOR).getCatalog();
    Map<String, View> views = catalog.getLocalState().views();
    catalog.commitChanges(
        List.of(
            new Change.DropView("reader", false),
            new Change.CreateView(createReader(readerSql), false)));
    assertThat(catalog.getLocalState().views()).isEqualTo(views);
  }

  @Test
  void nameThatBecameAmbiguousFailsUntilTheViewIsReplaced() throws SQLException {
    String readerSql = "SELECT a, %s AS c FROM base, (SELECT 3 AS b) o";
    assertThatThrownBy(() -> readAfterReplacement(readerSql.formatted("b")))
        .hasFieldOrPropertyWithValue("SQLState", "42702");

    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, "CREATE OR REPLACE VIEW reader AS " + readerSql.formatted("o.b"));
      assertThat(Jdbc.queryStrings(connection, "SELECT c FROM reader")).containsExactly("3");
    }
  }

  private static View createReader(String sql) {
    return new View("reader", sql, List.of("a", "c"), List.of("base"));
  }

  private List<String> readAfterReplacement(String readerSql) throws SQLException {
    List<View> definitions =
        List.of(
            new View("base", "SELECT 1 AS a", List.of("a"), List.of()),
            createReader(readerSql),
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
