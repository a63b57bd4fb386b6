package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.AnswerVerifier;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.columnar.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;

/** One connection to Trivet and one to the reference, which hold the same tables. */
final class DatabasePair implements AutoCloseable {
  private static final int MAX_ROW_COUNT = 50_000;
  private static final int REFERENCE_TIMEOUT_SECONDS = 1;
  private static final String RESET_SESSION =
      "RESET ALL; SET trivet.result_cache = off; SET statement_timeout = '60s'";

  private final Connection trivet;
  private final Connection reference;
  private List<GeneratedTable> tables = List.of();

  DatabasePair(Connection trivet, Connection reference) {
    this.trivet = trivet;
    this.reference = reference;
  }

  /** Returns whether the reference accepts the query and answers it with at least one row. */
  boolean returnsRows(TestCase testCase) throws SQLException {
    replaceTables(testCase.tables());
    try {
      return hasReferenceRow(testCase.query().toString(), 0);
    } catch (SQLException _) {
      return false;
    }
  }

  Outcome run(TestCase testCase) throws SQLException {
    replaceTables(testCase.tables());
    String query = testCase.query().toString();
    Answer expected;
    try {
      // The limit keeps a join that explodes out of this process's memory.
      if (hasReferenceRow(query, MAX_ROW_COUNT)) {
        return new Outcome(Verdict.SKIPPED, "the answer exceeds " + MAX_ROW_COUNT + " rows");
      }
      expected = Answer.fetch(reference, query);
    } catch (SQLException e) {
      return new Outcome(Verdict.SKIPPED, String.valueOf(e.getMessage()));
    }
    Jdbc.execute(trivet, RESET_SESSION + ";" + String.join(";", testCase.settings()));
    try {
      Answer actual = Answer.fetch(trivet, query);
      return new AnswerVerifier(query, expected)
          .findDifference(actual)
          .map(difference -> new Outcome(Verdict.WRONG_ANSWER, difference))
          .orElse(
              new Outcome(
                  expected.rows().isEmpty() ? Verdict.EQUAL_EMPTY : Verdict.EQUAL_ROWS, ""));
    } catch (SQLException e) {
      boolean isUnsupported = SqlState.FEATURE_NOT_SUPPORTED.getCode().equals(e.getSQLState());
      return new Outcome(
          isUnsupported ? Verdict.UNSUPPORTED : Verdict.ERROR,
          e.getSQLState() + " " + e.getMessage());
    }
  }

  /** Profiles the case that {@link #run} has just run. Returns the error of that, if any. */
  Optional<Outcome> countShapes(TestCase testCase, ShapeCoverage coverage) {
    try {
      coverage.countShapes(trivet, testCase.query().toString());
      return Optional.empty();
    } catch (SQLException e) {
      return Optional.of(
          new Outcome(Verdict.ERROR, "EXPLAIN failed: " + e.getSQLState() + " " + e.getMessage()));
    }
  }

  @Override
  public void close() throws SQLException {
    try (trivet;
        reference) {
      replaceTables(List.of());
    }
  }

  private boolean hasReferenceRow(String query, int rowIndex) throws SQLException {
    try (Statement statement = reference.createStatement()) {
      statement.setQueryTimeout(REFERENCE_TIMEOUT_SECONDS);
      return statement
          .executeQuery("SELECT * FROM (" + query + ") AS probe LIMIT 1 OFFSET " + rowIndex)
          .next();
    }
  }

  private void replaceTables(List<GeneratedTable> newTables) throws SQLException {
    if (newTables.equals(tables)) {
      return;
    }
    Jdbc.execute(trivet, RESET_SESSION);
    for (GeneratedTable table : tables.reversed()) {
      Jdbc.execute(trivet, table.getDropStatement());
      Jdbc.execute(reference, table.getDropStatement());
    }
    tables = newTables;
    for (GeneratedTable table : newTables) {
      Jdbc.execute(trivet, String.join(";", table.getCreateStatements(true)));
      Jdbc.execute(reference, String.join(";", table.getCreateStatements(false)));
    }
  }
}
