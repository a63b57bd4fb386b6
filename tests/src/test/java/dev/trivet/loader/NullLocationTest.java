package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class NullLocationTest extends LoadTestBase {
  @Test
  void locatesNullInColumnThatHasADefaultOrAPartitionValue() throws IOException, SQLException {
    client.execute("CREATE TABLE stock (id int, quantity int NOT NULL DEFAULT 0)");
    String rows = "id,quantity\n1,4\n2,\n";
    assertThat(failLoad("stock", writeFile("a.csv", rows))).contains("a.csv: line 3");
    assertThat(failLoad("stock", writeParquet("b", "SELECT 1 AS id, NULL::int AS quantity", "")))
        .contains("b.parquet: row 1");
    Files.createDirectory(directory.resolve("quantity=7"));
    assertThat(failLoad("stock", writeFile("quantity=7/c.csv", rows))).contains("c.csv: line 3");
    Files.createDirectory(directory.resolve("quantity="));
    assertThat(failLoad("stock", writeFile("quantity=/d.csv", "id\n1\n")))
        .contains("d.csv: partition directory");
    loadFiles("stock", writeFile("e.csv", "id\n1\n"), writeFile("quantity=7/f.csv", "id\n2\n"));
    client.assertRows("TABLE stock ORDER BY id", "1|0", "2|7");
  }
}
