package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.differential.PostgresServer;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class KeyMetadataTest extends SqlClientTestBase {
  private static final String DEFINITIONS =
      """
      CREATE SCHEMA keyed;
      CREATE TABLE keyed.parent (a int DEFAULT 1, b text DEFAULT 'x', c date UNIQUE, PRIMARY KEY (b, a));
      CREATE TABLE keyed.child (x int, y text, z date REFERENCES keyed.parent (c) DEFERRABLE,
        FOREIGN KEY (x, y) REFERENCES keyed.parent (a, b) ON DELETE CASCADE)""";

  @Test
  void unenforcedKeysChangeNoAnswer() throws SQLException {
    try (Statement statement = client.connection().createStatement()) {
      statement.execute(
          "CREATE TABLE unenforced (id int PRIMARY KEY NOT ENFORCED, boss int REFERENCES unenforced ON DELETE CASCADE)");
      assertThat((Throwable) statement.getWarnings())
          .hasMessage(
              "FOREIGN KEY constraint \"unenforced_boss_fkey\" is recorded but not enforced");
    }
    client.execute(
        "INSERT INTO unenforced VALUES (1, 1), (1, 9), (2, 3), (3, NULL); DELETE FROM unenforced WHERE id = 3");
    client.assertRows("SELECT count(*), count(DISTINCT id) FROM unenforced", "3|2");
    client.assertRows(
        "SELECT count(*) FROM unenforced a LEFT JOIN unenforced b ON a.boss = b.id", "4");
    client.assertRows("SELECT count(*) FROM unenforced a JOIN unenforced b ON a.boss = b.id", "2");
    client.assertError("SELECT id, boss FROM unenforced GROUP BY id", "42803");
    client.assertError("INSERT INTO unenforced VALUES (1) ON CONFLICT (id) DO NOTHING", "42P10");
    client.assertRows(
        "SELECT DISTINCT enforced FROM information_schema.table_constraints WHERE table_name = 'unenforced'",
        "NO");
    client.execute("DROP TABLE unenforced");
  }

  @Test
  void sendsCatalogArraysInBinary() throws SQLException {
    client.execute("CREATE TABLE binary_key (a int, \"b \"\"\" int, UNIQUE (\"b \"\"\", a))");
    try (SqlClient binary = connectWith("&prepareThreshold=-1");
        PreparedStatement query =
            binary
                .connection()
                .prepareStatement(
                    "SELECT conkey, array_agg(nullif(attname, 'a') ORDER BY attnum) FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid"
                        + " WHERE conrelid = 'binary_key'::regclass GROUP BY conkey");
        ResultSet rows = query.executeQuery()) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getArray(1).getArray()).isEqualTo(new Short[] {2, 1});
      assertThat(rows.getArray(2).getArray()).isEqualTo(new String[] {null, "b \""});
    }
    // The ODBC driver crashes unless this column has its type.
    try (Statement query = client.connection().createStatement();
        ResultSet rows =
            query.executeQuery(
                "SELECT indkey FROM pg_index WHERE indrelid = 'binary_key'::regclass")) {
      assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("int2vector");
      assertThat(SqlClient.readRows(rows)).containsExactly("2 1");
    }
    client.execute("DROP TABLE binary_key");
  }

  @Test
  @Tag("external")
  void jdbcMetadataEqualsThatOfPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.connect())) {
      assertThat(readMetadata(client)).isEqualTo(readMetadata(postgres));
    }
  }

  private static List<String> readMetadata(SqlClient session) throws SQLException {
    session.execute(DEFINITIONS);
    DatabaseMetaData metadata = session.connection().getMetaData();
    List<String> lines = new ArrayList<>();
    for (ResultSet rows :
        List.of(
            metadata.getPrimaryKeys(null, "keyed", "parent"),
            metadata.getImportedKeys(null, "keyed", "child"),
            metadata.getExportedKeys(null, "keyed", "parent"),
            metadata.getBestRowIdentifier(null, "keyed", "parent", 0, true),
            metadata.getIndexInfo(null, "keyed", "parent", true, true))) {
      List<String> found = readColumns(rows);
      assertThat(found).isNotEmpty();
      lines.addAll(found);
    }
    try (ResultSet columns = metadata.getColumns(null, "keyed", "parent", "%")) {
      while (columns.next()) {
        lines.add(columns.getString("COLUMN_DEF") + "|" + columns.getString("IS_NULLABLE"));
      }
    }
    session.execute("DROP SCHEMA keyed CASCADE");
    return lines;
  }

  /** Omits the database's name and the size of an index. */
  private static List<String> readColumns(ResultSet rows) throws SQLException {
    List<String> values = new ArrayList<>();
    try (rows) {
      while (rows.next()) {
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          String name = rows.getMetaData().getColumnLabel(column);
          if (!name.matches("(?i).*_CAT|PAGES")) {
            values.add(name + "=" + rows.getString(column));
          }
        }
      }
    }
    return values;
  }
}
