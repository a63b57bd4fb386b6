package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No transaction here commits, so other tests of the shared cluster see none of these views. */
class ViewMetadataTest extends SqlClientTestBase {
  private static final String COLUMNS =
      "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = '%s'";

  @BeforeEach
  void beginTransaction() throws SQLException {
    client.execute("SET statement_timeout = '60s'");
    client.execute("BEGIN");
  }

  @Test
  void viewOfTheColumnCatalogDescribesItself() throws SQLException {
    client.execute(
        """
        CREATE VIEW dictionary AS
        SELECT ordinal_position::bigint AS n FROM information_schema.columns
        WHERE table_name = 'dictionary'
        """);
    client.assertRows(COLUMNS.formatted("dictionary"), "n|bigint");
    client.assertRows("TABLE dictionary", "1");
  }

  @Test
  void viewThatNoLongerBindsFailsAloneAndCanBeReplaced() throws SQLException {
    client.execute("CREATE TABLE month_rows (id int); CREATE VIEW all_months AS TABLE month_rows");
    client.execute("CREATE VIEW month_report AS " + repeatQuery("TABLE all_months"));
    client.execute("CREATE OR REPLACE VIEW all_months AS " + repeatQuery("TABLE month_rows"));

    client.assertRows(COLUMNS.formatted("month_rows"), "id|integer");
    client.assertRows(COLUMNS.formatted("month_report"), "id|text");
    client.execute("SAVEPOINT before_error");
    client.assertError("TABLE month_report", "54001", "in view \"month_report\"");
    client.execute("ROLLBACK TO before_error");
    client.execute("CREATE OR REPLACE VIEW month_report AS TABLE all_months");
    client.assertRows(COLUMNS.formatted("month_report"), "id|integer");
  }

  @Test
  void viewWithSchemaQualifiedColumnsFollowsARename() throws SQLException {
    client.execute(
        """
        CREATE TABLE qualified AS SELECT 5 AS amount;
        CREATE VIEW qualified_reader (a, b) AS
        SELECT public.qualified.amount + 1, "public" . qualified.* FROM public.qualified;
        ALTER TABLE qualified RENAME TO qualified_renamed
        """);
    client.assertRows("TABLE qualified_reader", "6|5");
  }

  private static String repeatQuery(String query) {
    return String.join(" UNION ALL ", Collections.nCopies(17, query));
  }
}
