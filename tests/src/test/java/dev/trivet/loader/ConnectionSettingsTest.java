package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.pgwire.Programs;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tools connect to the server, and with the settings, that libpq would. */
class ConnectionSettingsTest extends LoadTestBase {
  @Test
  void loadFollowsPgoptionsAndIgnoresTheZoneOfItsMachine() throws Exception {
    client.execute(
        """
        CREATE SCHEMA staging; CREATE TABLE public.sales (id int); INSERT INTO sales VALUES (100);
        CREATE TABLE staging.sales (id int, instant timestamptz DEFAULT now(), local_time timestamp DEFAULT now())
        """);
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Duser.timezone=Asia/Tokyo",
            "-cp",
            System.getProperty("java.class.path"),
            TrivetCommand.class.getName(),
            "load",
            "--url=" + cluster.getUrl(),
            "--replace",
            "sales",
            writeFile("sales.csv", "id\n1\n").toString());
    command.environment().put("PGOPTIONS", "-c search_path=staging");
    Programs.runProgram(command);
    client.assertRows("TABLE public.sales", "100");
    client.assertRows(
        "SELECT id, (local_time - (instant AT TIME ZONE 'UTC'))::text FROM staging.sales",
        "1|00:00:00");
  }

  @ParameterizedTest
  @CsvSource({"'', 09:00:00", "?options=-c%20timezone=UTC, 00:00:00"})
  void loadComputesDefaultsInTheTimeZoneOfItsRole(String query, String expectedOffset)
      throws Exception {
    client.execute(
        """
        CREATE USER zoned_loader PASSWORD 'secret';
        ALTER ROLE zoned_loader SET timezone = 'Asia/Tokyo';
        ALTER ROLE zoned_loader SET application_name = 'a,TimeZone=UTC';
        CREATE TABLE zoned (id int, instant timestamptz DEFAULT now(), local_time timestamp DEFAULT now());
        GRANT INSERT ON zoned TO zoned_loader
        """);
    try {
      String url = cluster.getUrl().replaceFirst("//[^@]*@", "//zoned_loader:secret@") + query;
      runLoad(url, 0, "zoned", writeFile("zoned.csv", "id\n1\n"));
      client.assertRows(
          "SELECT (local_time - (instant AT TIME ZONE 'UTC'))::text FROM zoned", expectedOffset);
    } finally {
      client.execute("DROP TABLE zoned; DROP USER zoned_loader");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', PGTZ, Asia/Tokyo, TimeZone, Asia/Tokyo",
    "'', PGTZ, default, TimeZone, UTC",
    "'', PGOPTIONS, -c timezone=Asia/Tokyo, TimeZone, Asia/Tokyo",
    "'', PGDATESTYLE, 'ISO, MDY', DateStyle, 'ISO, MDY'",
    "options=-c%20search_path=a, PGOPTIONS, -c search_path=b, search_path, a",
    "currentSchema=a, PGOPTIONS, -c search_path=b, search_path, a",
    "load_balance_hosts=random, PGTARGETSESSIONATTRS, read-write, TimeZone, UTC"
  })
  void appliesSessionSetting(
      String query, String variable, String value, String setting, String expectedValue)
      throws SQLException {
    try (Connection connection =
            SqlUrl.parse(cluster.getUrl() + "?" + query, Map.of(variable, value)).connect();
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SHOW " + setting)) {
      assertThat(row.next()).isTrue();
      assertThat(row.getString(1)).isEqualTo(expectedValue);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a, a:6000/other",
    "[::1], [::1]:6000/other",
    "a:1/trivet, a:1/trivet",
    "'a,b', 'a,b/other'"
  })
  void variablesSupplyThePortAndTheDatabase(String address, String expectedAddress) {
    Map<String, String> environment = Map.of("PGPORT", "6000", "PGDATABASE", "other");
    assertThat(SqlUrl.parse("postgresql://user@" + address, environment).jdbcUrl())
        .isEqualTo("jdbc:postgresql://" + expectedAddress);
  }

  @ParameterizedTest
  @CsvSource({
    "PGHOSTADDR, 127.0.0.2, PGHOSTADDR",
    "PGTARGETSESSIONATTRS, standby, target_session_attrs",
    "PGPORT, first, PGPORT"
  })
  void refusesVariableThatNamesAnotherServer(String variable, String value, String expectedName) {
    assertThatThrownBy(() -> SqlUrl.parse("postgresql://user@a", Map.of(variable, value)))
        .hasMessageContaining(expectedName);
  }

  @Test
  void appliesKeepaliveIntervals() throws IOException {
    Properties properties = new Properties();
    properties.putAll(SqlUrl.parse(cluster.getUrl() + "?keepalives_interval=5").properties());
    assertThat(properties).containsEntry("socketFactory", KeepaliveSocketFactory.class.getName());
    try (Socket socket = new KeepaliveSocketFactory(properties).createSocket()) {
      assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)).isEqualTo(10);
      assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)).isEqualTo(5);
    }
  }
}
