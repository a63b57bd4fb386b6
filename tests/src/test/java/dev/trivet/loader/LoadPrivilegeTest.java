package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LoadPrivilegeTest extends LoadTestBase {
  @Test
  void needsInsertAndForAReplacementTruncate() throws IOException, SQLException {
    client.execute(
        "CREATE USER file_loader PASSWORD 'secret'; CREATE TABLE granted_load AS SELECT 1 AS id");
    String url = cluster.getUrl().replaceFirst("//.*@", "//file_loader:secret@");
    Path file = writeParquet("rows", "SELECT 2 AS id", "");
    assertThat(runLoad(url, 1, "granted_load", file))
        .contains("permission denied for table granted_load");
    client.execute("GRANT INSERT ON granted_load TO file_loader");
    runLoad(url, 0, "granted_load", file);
    assertThat(runLoad(url, 1, "granted_load", "--replace", file))
        .contains("permission denied for table granted_load");
    client.assertRows("TABLE granted_load ORDER BY id", "1", "2");
    client.execute("GRANT TRUNCATE ON granted_load TO file_loader");
    runLoad(url, 0, "granted_load", "--replace", file);
    client.assertRows("TABLE granted_load", "2");
  }
}
