package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whether PostgreSQL raises the error of a join key depends on its plan. But an answer is right
 * only if it does not depend on the failed casts, so it must be PostgreSQL's for every substitute.
 */
@Tag("external")
class FallibleJoinTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("statementCount", 100);
  private static final String CAST_ERROR = "ERROR 22P02";
  private static final List<String> SUBSTITUTES = List.of("NULL", "0", "1", "2", "3", "4", "$1.id");

  @Test
  void noAnswerDependsOnAFailedValue(@TempDir Path directory) throws IOException, SQLException {
    FallibleJoinGenerator generator = new FallibleJoinGenerator(Long.getLong("seed", 1));
    List<String> wrongResults = new ArrayList<>();
    List<String> needlessErrors = new ArrayList<>();
    int omittedErrorCount = 0;
    try (PostgresServer server = PostgresServer.start();
        InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        Connection reference = server.connect();
        Connection trivet = cluster.connect()) {
      for (String statement : generator.generateTables().split("(?<=;)(?=.)", -1)) {
        Jdbc.execute(reference, statement);
        Jdbc.execute(trivet, statement);
      }
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String settings = generator.generateSettings();
        Jdbc.execute(trivet, settings);
        String query = generator.generateQuery();
        String actual = fetchResult(trivet, query);
        boolean failsInReference = fetchResult(reference, query).equals(CAST_ERROR);
        if (actual.equals(CAST_ERROR)) {
          if (!failsInReference) {
            needlessErrors.add(query + "\n");
          }
        } else if (!matchesAllSubstitutes(reference, query, actual)) {
          wrongResults.add("%s; %s: got %s%n".formatted(settings, query, actual));
        } else if (failsInReference) {
          omittedErrorCount++;
        }
      }
    }
    System.out.printf(
        "%d statements: %d wrong, %d fail only in PostgreSQL, %d only in Trivet:%n%s",
        STATEMENT_COUNT,
        wrongResults.size(),
        omittedErrorCount,
        needlessErrors.size(),
        String.join("", needlessErrors));
    assertThat(wrongResults).isEmpty();
    assertThat(needlessErrors).hasSizeLessThanOrEqualTo(STATEMENT_COUNT / 50);
  }

  private static boolean matchesAllSubstitutes(Connection reference, String query, String actual) {
    return SUBSTITUTES.stream()
        .map("CASE WHEN $1.code = 'x' THEN %s ELSE $0 END"::formatted)
        .map(cast -> query.replaceAll("(\\w+)\\.code::int", cast))
        .allMatch(substituted -> fetchResult(reference, substituted).equals(actual));
  }

  /** Returns the sorted rows, or the SQLSTATE. */
  private static String fetchResult(Connection connection, String query) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows.stream().sorted().toList().toString();
    } catch (SQLException error) {
      String code = "ERROR " + error.getSQLState();
      return code.equals(CAST_ERROR) ? code : code + " " + error.getMessage();
    }
  }
}
