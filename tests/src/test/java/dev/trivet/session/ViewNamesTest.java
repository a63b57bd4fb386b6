package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewNamesTest extends SqlClientTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) > 0 FROM pg_roles",
        "SELECT 'pg_roles'::regclass::int = 'pg_catalog.pg_roles'::regclass::int"
      })
  void temporaryTableReplacesNoSystemTable(String query) throws SQLException {
    client.execute("CREATE TEMP VIEW reader (is_expected) AS " + query);
    client.execute("CREATE TEMP TABLE pg_roles (id int)");
    client.assertRows("TABLE reader", "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items",
        "TABLE items",
        "SELECT items.*, 3 AS c FROM ONLY items",
        "SELECT * FROM items i (x) TABLESAMPLE BERNOULLI (100)",
        "SELECT a, b FROM items, (SELECT 3 AS b) other",
        "SELECT * FROM items NATURAL JOIN (SELECT 1 AS a, 3 AS b) other"
      })
  void definitionOmitsAnAddedColumn(String query) throws SQLException {
    client.execute("CREATE TEMP TABLE items AS SELECT 1 AS a; CREATE TEMP VIEW reader AS " + query);
    List<String> expectedRows = client.selectRows("TABLE reader");
    client.execute("ALTER TABLE items ADD b int");

    assertThat(client.selectRows(getDefinition())).isEqualTo(expectedRows);
  }

  @Test
  void definitionKeepsATextThatAnAddedColumnDoesNotAffect() throws SQLException {
    client.execute(
        "CREATE TEMP TABLE items (a int); CREATE TEMP VIEW reader AS SELECT a FROM items");
    String expectedText = getDefinition();
    client.execute("ALTER TABLE items ADD b int");

    assertThat(getDefinition()).isEqualTo(expectedText);
  }

  @Test
  void viewComparesARegclassWithADroppedName() throws SQLException {
    client.execute(
        """
        CREATE TEMP TABLE items (a int); CREATE TEMP TABLE kept (a int);
        CREATE TEMP VIEW reader AS SELECT relname FROM pg_class WHERE oid::regclass IN ('items', 'kept');
        DROP TABLE items\
        """);
    client.assertRows("TABLE reader", "kept");
  }

  private String getDefinition() {
    return client.selectRows("SELECT pg_get_viewdef('reader'::regclass)").getFirst();
  }
}
