package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.AnswerVerifier;
import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.columnar.SqlState;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to Trivet and one to the reference, which hold the same tables. */
final class DatabasePair implements AutoCloseable {
  private static final int MAX_ROW_COUNT = 50_000;
  private static final int REFERENCE_TIMEOUT_SECONDS = 1;
  private static final String RESET_SESSION =
      "RESET ALL; SET trivet.result_cache = off; SET statement_timeout = '60s'";

  /** The cache serves only queries with the default planner settings. */
  static final String ENABLE_CACHE = RESET_SESSION + "; SET trivet.result_cache = on";

  private final Connection trivet;
  private final Connection reference;
  private List<GeneratedTable> tables = List.of();
  private boolean hasChangedRows;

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
    return compareAnswers(
        testCase.query().toString(),
        RESET_SESSION + ";" + String.join(";", testCase.settings()),
        null);
  }

  /** Runs {@code query} twice with the result cache, on the rows that the tables have now. */
  Outcome runCached(Sql query, CacheCoverage coverage) throws SQLException {
    return compareAnswers(query.toString(), ENABLE_CACHE, coverage);
  }

  /** Loads {@code newTables}, and returns steps for {@link #applyChanges}. */
  List<ChangeGenerator.Step> generateChanges(long seed, List<GeneratedTable> newTables)
      throws SQLException {
    replaceTables(newTables);
    return ChangeGenerator.generateSteps(seed, newTables, reference);
  }

  void applyChanges(ChangeGenerator.Step step) throws SQLException {
    hasChangedRows = true;
    for (String statement : step.statements()) {
      Jdbc.execute(trivet, RESET_SESSION + ";" + statement);
      Jdbc.execute(reference, statement);
    }
  }

  private Outcome compareAnswers(String query, String settings, @Nullable CacheCoverage coverage)
      throws SQLException {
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
    Jdbc.execute(trivet, settings);
    try {
      AnswerVerifier verifier = new AnswerVerifier(query, expected);
      for (int run = 0; run < (coverage == null ? 1 : 2); run++) {
        Optional<String> difference = verifier.findDifference(Answer.fetch(trivet, query));
        if (difference.isPresent()) {
          return new Outcome(Verdict.WRONG_ANSWER, difference.get());
        }
      }
      Optional<String> cacheFailure =
          coverage == null
              ? Optional.empty()
              : coverage.addOutcomes(CacheOutcomes.read(trivet), expected.rows().size());
      return cacheFailure
          .map(detail -> new Outcome(Verdict.ERROR, detail))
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

  /**
   * Profiles the case that {@link #run} has just run, and passes the rules that fired in it to
   * {@code ruleConsumer}. Returns the error of that, if any.
   */
  Optional<Outcome> profileCase(
      TestCase testCase, ShapeCoverage coverage, Consumer<List<Optimization>> ruleConsumer) {
    try {
      ruleConsumer.accept(RuleCoverage.findFiredRules(trivet, testCase.query().toString()));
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
    if (newTables.equals(tables) && !hasChangedRows) {
      return;
    }
    Jdbc.execute(trivet, RESET_SESSION);
    for (GeneratedTable table : tables.reversed()) {
      Jdbc.execute(trivet, table.getDropStatement());
      Jdbc.execute(reference, table.getDropStatement());
      if (hasChangedRows) {
        Jdbc.execute(trivet, ChangeGenerator.formatCopyDrop(table));
        Jdbc.execute(reference, ChangeGenerator.formatCopyDrop(table));
      }
    }
    hasChangedRows = false;
    tables = newTables;
    for (GeneratedTable table : newTables) {
      Jdbc.execute(trivet, String.join(";", table.getCreateStatements(true)));
      Jdbc.execute(reference, String.join(";", table.getCreateStatements(false)));
    }
  }
}
