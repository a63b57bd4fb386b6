package dev.trivet.benchmark.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the exact text, type and SQLSTATE of scalar expressions on boundary values. */
@Tag("external")
class ScalarDifferentialTest {
  private static final int EXPRESSION_COUNT = Integer.getInteger("expressionCount", 4000);
  private static final int ROW_COUNT = 200;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z_0-9]+)}");

  private final Choices choices = new Choices(Long.getLong("seed", 1));
  private final Map<String, List<String>> groups = new LinkedHashMap<>();
  private final Map<String, String> columnTypes = new LinkedHashMap<>();
  private final List<String> templates = new ArrayList<>();

  @Test
  void expressionsMatchPostgresql(@TempDir Path directory) throws IOException, SQLException {
    readTemplates();
    List<String> differences = new ArrayList<>();
    try (PostgresServer server = PostgresServer.start();
        InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        Connection reference = server.connect();
        Connection trivet = cluster.connect()) {
      String setup = generateTable();
      for (int index = 0; index < EXPRESSION_COUNT; index++) {
        if (index % 500 == 0) {
          String zone = choices.pickText("UTC", "America/New_York", "Asia/Kolkata");
          for (Connection connection : List.of(reference, trivet)) {
            Jdbc.execute(connection, (index == 0 ? setup : "") + "SET TIME ZONE '" + zone + "'");
          }
        }
        String query = generateQuery(templates.get(index % templates.size()));
        String expected = fetchResult(reference, query);
        String actual = fetchResult(trivet, query);
        if (!actual.equals(expected)) {
          differences.add(query + ": expected " + expected + ", got " + actual + "\n");
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private void readTemplates() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("scalar-templates.txt")) {
      for (String line :
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(text -> !text.startsWith("#"))
              .toList()) {
        String[] parts = line.split(" := ", -1);
        if (parts.length > 1) {
          groups.put(parts[0], List.of(parts[parts.length - 1].split(" ; ", -1)));
          if (parts.length > 2) {
            columnTypes.put(parts[0], parts[1]);
          }
        } else if (!line.isBlank()) {
          templates.add(line);
        }
      }
    }
  }

  private String generateTable() {
    StringJoiner columns = new StringJoiner(", ", "CREATE TABLE samples (id integer, ", ");");
    columnTypes.forEach((name, type) -> columns.add(name + "_1 " + type).add(name + "_2 " + type));
    StringJoiner rows = new StringJoiner(", ", "INSERT INTO samples VALUES ", ";");
    for (int id = 0; id < ROW_COUNT; id++) {
      StringJoiner row = new StringJoiner(", ", "(" + id + ", ", ")");
      columnTypes
          .keySet()
          .forEach(name -> row.add(generateLiteral(name)).add(generateLiteral(name)));
      rows.add(row.toString());
    }
    return columns.toString() + rows;
  }

  private String generateQuery(String template) {
    boolean readsTable = choices.decide(0.3);
    return "SELECT "
        + expand(template, readsTable)
        + (readsTable ? " FROM samples WHERE id = " + choices.pickBetween(0, ROW_COUNT - 1) : "");
  }

  private String expand(String template, boolean readsTable) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(generateOperand(match.group(1), readsTable)));
  }

  private String generateOperand(String name, boolean readsTable) {
    if (!columnTypes.containsKey(name)) {
      return expand(choices.pick(groups.get(name)), readsTable);
    }
    return readsTable && choices.decide(0.7)
        ? name + choices.pickText("_1", "_2")
        : generateLiteral(name);
  }

  private String generateLiteral(String name) {
    String value =
        choices.decide(0.04) ? "NULL" : Jdbc.quoteLiteral(choices.pick(groups.get(name)));
    return "CAST(" + value + " AS " + columnTypes.get(name) + ")";
  }

  private static String fetchResult(Connection connection, String query) {
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(query)) {
      results.next();
      return results.getMetaData().getColumnTypeName(1) + " [" + results.getString(1) + "]";
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }
}
