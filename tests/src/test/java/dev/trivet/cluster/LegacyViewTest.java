package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.View;
import dev.trivet.pgwire.SqlClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

  @Test
  void viewSeesTheSystemTablesOfItsRelease() throws SQLException {
    String reportSql = "SELECT t.*, pg_my_temp_schema() AS c FROM system.tables t";
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE public.pg_stat_activity AS SELECT 1000 AS pid");
      List<String> currentNames =
          client.selectRows(
              "SELECT column_name FROM information_schema.columns WHERE table_schema = 'system' AND table_name = 'tables' ORDER BY ordinal_position");
      List<String> oldNames =
          Stream.concat(currentNames.stream().limit(8), Stream.of("c")).toList();
      List<String> newerNames =
          Stream.concat(currentNames.stream().limit(12), Stream.of("c")).toList();
      createViews(
          List.of(
              createZonedView("report", reportSql, oldNames, List.of()),
              createZonedView("replaced_report", reportSql, newerNames, List.of()),
              createZonedView(
                  "samples", "TABLE pg_stat_activity", List.of("pid"), List.of("pg_stat_activity")),
              createZonedView(
                  "literal", "SELECT 'dropped'::regclass IS NULL", List.of("c"), List.of())));

      client.assertRows("SELECT c FROM report", "0");
      client.assertRows("SELECT c, schema_name FROM replaced_report", "0|public");
      client.assertRows("TABLE samples", "1000");
      client.assertRows("TABLE literal", "t");
      for (String name : List.of("report", "samples")) {
        String text =
            client.selectRows("SELECT pg_get_viewdef('%s'::regclass)".formatted(name)).getFirst();
        assertThat(client.selectRows(text)).isEqualTo(client.selectRows("TABLE " + name));
      }
    }
  }

  /** Returns a view as formats 3 to 5 stored it, or as format 6 stored its replacement. */
  private static View createZonedView(
      String name, String sql, List<String> columnNames, List<String> dependencies) {
    return new View(
        ObjectIds.NONE,
        name,
        ObjectProperties.LEGACY,
        sql,
        columnNames,
        dependencies,
        List.of(),
        "UTC",
        Map.of(),
        0);
  }

  private void createViews(List<View> definitions) {
    cluster
        .getCoordinator(COORDINATOR)
        .getCatalog()
        .commitChanges(
            definitions.stream().map(view -> new Change.CreateView(view, true)).toList());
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
    createViews(definitions);
    try (Connection connection = cluster.connect()) {
      return Jdbc.queryStrings(
          connection, "SELECT second_column FROM reader r (first_column, second_column)");
    }
  }
}
