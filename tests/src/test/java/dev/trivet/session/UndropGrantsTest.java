package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class UndropGrantsTest extends SqlClientTestBase {
  @Test
  void undropRestoresGrantsToPublic() throws SQLException {
    client.execute("CREATE TABLE undrop_grants (id int); CREATE ROLE undrop_reader");
    client.execute("GRANT SELECT ON undrop_grants TO PUBLIC");
    client.execute("DROP TABLE undrop_grants");
    client.execute("UNDROP TABLE undrop_grants");
    client.assertRows(
        "SELECT has_table_privilege('undrop_reader', 'undrop_grants', 'SELECT')::int", "1");
    client.execute("DROP TABLE undrop_grants; DROP ROLE undrop_reader");
  }
}
