package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Times of day and infinite dates and timestamps in the protocol's text and binary forms. */
class TimeValueProtocolTest extends SqlClientTestBase {
  /**
   * From the fifth execution on, pgjdbc uses binary values. It maps MAX and MIN to the infinities.
   */
  @Test
  void roundTripsParameters() throws SQLException {
    for (Object value :
        List.of(
            LocalTime.parse("04:05:06.789012"),
            LocalDate.MAX,
            LocalDate.MIN,
            LocalDateTime.MAX,
            LocalDateTime.MIN,
            OffsetDateTime.MAX)) {
      try (SqlClient fresh = connectWith("");
          PreparedStatement statement = fresh.connection().prepareStatement("SELECT ?")) {
        for (int execution = 0; execution < 7; execution++) {
          statement.setObject(1, value);
          ResultSet rows = statement.executeQuery();
          assertThat(rows.next()).isTrue();
          assertThat(rows.getObject(1, value.getClass())).isEqualTo(value);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv", "binary"})
  void roundTripsThroughCopy(String format) throws SQLException, IOException {
    String table = "copied_" + format;
    client.execute(
        "CREATE TABLE %s (a time, b date, c date, d timestamp, e timestamptz)".formatted(table));
    client.execute(
        "INSERT INTO %s VALUES ('24:00', 'infinity', '-infinity', 'infinity', '-infinity')"
            .formatted(table));
    CopyManager copy = client.connection().unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    copy.copyOut("COPY %s TO STDOUT (FORMAT %s)".formatted(table, format), data);
    copy.copyIn(
        "COPY %s FROM STDIN (FORMAT %s)".formatted(table, format),
        new ByteArrayInputStream(data.toByteArray()));
    client.assertRows(
        "SELECT *, count(*) FROM %s GROUP BY a, b, c, d, e".formatted(table),
        "24:00:00|infinity|-infinity|infinity|-infinity|2");
  }

  @Test
  void refusesResultsWithoutARepresentation() {
    client.assertError("SELECT extract(year FROM DATE 'infinity')", "0A000", "date_part");
    client.assertError("SELECT age(TIMESTAMP 'infinity', TIMESTAMP '2024-01-01')", "0A000");
  }
}
