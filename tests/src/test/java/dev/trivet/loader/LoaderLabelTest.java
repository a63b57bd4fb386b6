package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LoaderLabelTest extends LoadTestBase {
  private static final String SKIPPED = "nothing was loaded again";

  @Test
  void comparesTheRowsUnderALabelOfTheSession() throws IOException, SQLException {
    client.execute("CREATE TABLE url_labeled (id int)");
    String url = cluster.getUrl() + "?options=-c%20trivet.load_label%3Durl-label";
    Path first = writeFile("first.csv", "id\n1\n");
    runLoad(url, 0, "--replace", "url_labeled", first);
    assertThat(runLoad(url, 0, "--replace", "url_labeled", first))
        .contains(SKIPPED)
        .doesNotContain("null");
    assertThat(runLoad(url, 1, "url_labeled", writeFile("other.csv", "id\n2\n")))
        .contains("with other rows");
    client.assertRows("TABLE url_labeled", "1");
  }

  @Test
  void replacementRepeatsOnlyAReplacementWithTheSameRows() throws IOException, SQLException {
    client.execute("CREATE TABLE label_replaced AS SELECT 1 AS id");
    Path rows = writeFile("rows.csv", "id\n2\n");
    Path empty = writeFile("empty.csv", "id\n");
    loadFiles("--label=appended", "label_replaced", rows);
    assertThat(failLoad("--label=appended", "--replace", "label_replaced", rows))
        .contains("kept the other rows");

    loadFiles("--label=replaced", "--replace", "label_replaced", rows);
    assertThat(loadFiles("--label=replaced", "--replace", "label_replaced", rows))
        .contains(SKIPPED);
    assertThat(failLoad("--label=replaced", "--replace", "--allow-empty", "label_replaced", empty))
        .contains("with other rows");
    client.assertRows("TABLE label_replaced", "2");
  }

  @Test
  void distinguishesAnAbsentColumnFromNull() throws IOException, SQLException {
    client.execute(
        "CREATE TABLE label_defaults (id int, token uuid DEFAULT gen_random_uuid(), note text)");
    Path absent = writeFile("absent.csv", "id,note\n1,a\n");
    assertThat(loadFiles("--label=absent", "label_defaults", absent)).contains("its default");
    assertThat(loadFiles("--label=absent", "label_defaults", absent))
        .contains(SKIPPED)
        .doesNotContain("is loaded as");
    assertThat(
            failLoad(
                "--label=absent", "label_defaults", writeFile("null.csv", "id,token,note\n1,,a\n")))
        .contains("with other rows");
  }

  @Test
  void distinguishesNullFromTheDefaultOfAnAddedColumn() throws IOException, SQLException {
    client.execute("CREATE TABLE label_added (id int)");
    Path original = writeFile("original.csv", "id\n1\n");
    loadFiles("--label=added", "label_added", original);
    client.execute("ALTER TABLE label_added ADD quantity int DEFAULT 4");
    assertThat(failLoad("--label=added", "label_added", writeFile("null.csv", "id,quantity\n1,\n")))
        .contains("with other rows");
    for (Path retry : new Path[] {original, writeFile("full.csv", "id,quantity\n1,4\n")}) {
      assertThat(loadFiles("--label=added", "label_added", retry)).contains(SKIPPED);
    }
  }

  @Test
  void logsTheTableAndTheRowCount() throws IOException, SQLException {
    client.execute("CREATE TABLE logged_payroll (id int)");
    loadFiles("logged_payroll", writeFile("rows.csv", "id\n1\n2\n3\n"));
    for (String log : new String[] {"queries", "query_history"}) {
      client.assertRows(
          "SELECT row_count FROM system.%s WHERE query LIKE '/* table public.logged_payroll */%%'"
              .formatted(log),
          "3");
    }
  }
}
