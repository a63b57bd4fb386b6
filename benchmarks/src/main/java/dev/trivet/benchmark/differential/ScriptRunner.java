package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** Runs scripts on one connection to Trivet and one to PostgreSQL. */
final class ScriptRunner implements AutoCloseable {
  private static final Pattern RELATION =
      Pattern.compile("\\b(samples|extremes|samples_rows|extremes_rows|created|viewed|base)\\b");

  private final Connection trivet;
  private final Connection reference;

  /** Separates this runner's relations from those of other runners and of the cluster's users. */
  private final String suffix = "_" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());

  ScriptRunner(Connection trivet, Connection reference) {
    this.trivet = trivet;
    this.reference = reference;
  }

  void createTables(Grammar grammar, SampleTables tables) throws SQLException {
    executeOnBoth(tables.formatDefinitions(grammar));
    Jdbc.execute(reference, "SET statement_timeout = '5s'");
    Jdbc.execute(trivet, "SET statement_timeout = '60s';" + String.join(";", tables.settings()));
  }

  /** Returns one comparison for each statement, up to the first whose results are not equal. */
  List<Comparison> run(Script script) throws SQLException {
    List<Comparison> comparisons = new ArrayList<>();
    List<String> statements = script.listStatements();
    for (String statement : statements) {
      Comparison comparison = compareStatement(renameRelations(statement));
      comparisons.add(comparison);
      if (!comparison.isEqual()
          || (comparison.actual().isError() && statement.matches("CREATE (TABLE|VIEW).*"))) {
        break;
      }
    }
    if (statements.stream().anyMatch(statement -> statement.startsWith("CREATE"))) {
      executeOnBoth("DROP VIEW IF EXISTS viewed, base CASCADE; DROP TABLE IF EXISTS created");
    }
    return comparisons;
  }

  /** Replaces Trivet's settings with the defaults, and turns its result cache on. */
  void enableCache() throws SQLException {
    Jdbc.execute(trivet, DatabasePair.ENABLE_CACHE);
  }

  /** Runs the query of {@code script}, which {@link #run} has just run, again on Trivet. */
  Comparison repeatQuery(Script script, Comparison firstRun, CacheCoverage coverage)
      throws SQLException {
    StatementResult expected = firstRun.expected();
    StatementResult actual =
        StatementResult.fetch(trivet, renameRelations(script.listStatements().getLast()));
    Comparison comparison = new ResultComparator(reference, expected, actual).compare();
    if (!comparison.isEqual()) {
      return comparison;
    }
    return coverage
        .addOutcomes(CacheOutcomes.read(trivet), actual.rows().size())
        .map(detail -> new Comparison(Comparison.Kind.MISSING_CACHE_HIT, detail, expected, actual))
        .orElse(comparison);
  }

  @Override
  public void close() throws SQLException {
    try (trivet;
        reference) {
      executeOnBoth("DROP TABLE IF EXISTS samples, extremes, samples_rows, extremes_rows CASCADE");
    }
  }

  private Comparison compareStatement(String sql) throws SQLException {
    StatementResult expected = StatementResult.fetch(reference, sql);
    StatementResult actual = StatementResult.fetch(trivet, sql);
    Comparison comparison = new ResultComparator(reference, expected, actual).compare();
    // PostgreSQL's planner can add a modifier by folding a CASE. The prepared statement's counts.
    return comparison.kind() == Comparison.Kind.WRONG_TYPE_MODIFIER
        ? new ResultComparator(reference, expected.withPreparedColumns(reference, sql), actual)
            .compare()
        : comparison;
  }

  void executeOnBoth(String sql) throws SQLException {
    Jdbc.execute(reference, renameRelations(sql));
    Jdbc.execute(trivet, renameRelations(sql));
  }

  private String renameRelations(String sql) {
    return RELATION.matcher(sql).replaceAll("$1" + suffix);
  }
}
