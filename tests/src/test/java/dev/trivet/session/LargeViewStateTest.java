package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LargeViewStateTest extends SqlClientTestBase {
  @Test
  void refreshIsFullIfAStateRowExceedsTheRowLimit() throws SQLException {
    client.execute(
        """
        SET trivet.result_cache = on;
        CREATE TABLE documents (a text, b text);
        INSERT INTO documents VALUES (repeat('a', 3000000), NULL)\
        """);
    client.execute(
        "CREATE MATERIALIZED VIEW lengths AS SELECT length(max(a)) + coalesce(length(max(b)), 0) AS total FROM documents");
    refreshAfterInsert("'a'", "merge", "3000001");
    refreshAfterInsert("repeat('b', 3000000)", "full", "6000000");
    refreshAfterInsert("'c'", "full", "3000001");
    refreshAfterInsert("'dd'", "merge", "3000002");
  }

  private void refreshAfterInsert(String value, String expectedMethod, String expectedTotal)
      throws SQLException {
    client.execute("INSERT INTO documents (b) VALUES (%s)".formatted(value));
    client.execute("REFRESH MATERIALIZED VIEW lengths");

    client.assertRows("TABLE lengths", expectedTotal);
    client.assertRows(
        "SELECT refresh_method FROM system.tables WHERE table_name = 'lengths'", expectedMethod);
  }
}
