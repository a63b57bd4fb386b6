package dev.trivet.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With batches of 7 rows, these results are copied as blocks or merged by ranges. */
class ResultFetcherTest extends SqlClientTestBase {
  @Test
  void deliversLargeResultsWhole() throws SQLException {
    client.execute(
        "CREATE TABLE fetched_rows AS SELECT i AS id, 'row ' || i AS label FROM generate_series(0, 4999) i");
    client.execute("SET trivet.batch_row_count = 7");
    List<String> labels = IntStream.range(0, 5000).mapToObj(id -> "row " + id).toList();
    String query = "SELECT label FROM fetched_rows ";
    assertThat(client.selectRows(query).stream().sorted().toList())
        .isEqualTo(labels.stream().sorted().toList());
    assertThat(client.selectRows(query + "LIMIT 4000")).hasSize(4000).doesNotHaveDuplicates();
    assertThat(client.selectRows(query + "OFFSET 10")).hasSize(4990).doesNotHaveDuplicates();
    assertThat(client.selectRows(query + "ORDER BY id DESC")).isEqualTo(labels.reversed());
    assertThat(client.selectRows(query + "ORDER BY id OFFSET 1234 LIMIT 3000"))
        .isEqualTo(labels.subList(1234, 4234));
    assertThat(client.selectRows(query + "ORDER BY id OFFSET 6000")).isEmpty();
    assertThat(
            client.selectRows(
                "SELECT label FROM (SELECT * FROM fetched_rows ORDER BY id LIMIT 900) t WHERE id > 0 ORDER BY -id"))
        .isEqualTo(labels.subList(1, 900).reversed());
  }
}
