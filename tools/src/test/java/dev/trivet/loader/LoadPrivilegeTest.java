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
        "CREATE USER file_loader PASSWORD 'secret'; CREATE TABLE guarded AS SELECT 1 AS id");
    String url = cluster.getUrl().replaceFirst("//.*@", "//file_loader:secret@");
    Path file = writeParquet("rows", "SELECT 2 AS id", "");
    assertThat(runLoad(url, 1, "guarded", file)).contains("permission denied for table guarded");
    client.execute("GRANT INSERT ON guarded TO file_loader");
    runLoad(url, 0, "guarded", file);
    assertThat(runLoad(url, 1, "guarded", "--replace", file))
        .contains("permission denied for table guarded");
    client.assertRows("TABLE guarded ORDER BY id", "1", "2");
    client.execute("GRANT TRUNCATE ON guarded TO file_loader");
    runLoad(url, 0, "guarded", "--replace", file);
    client.assertRows("TABLE guarded", "2");
  }
}
