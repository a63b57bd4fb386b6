package dev.trivet.benchmark.differential;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Greedily removes settings, query parts, tables and rows while a failure persists. */
final class Shrinker {
  private static final Duration TIME_LIMIT = Duration.ofMinutes(1);

  private final Runner runner;
  private final long deadlineNanos = System.nanoTime() + TIME_LIMIT.toNanos();
  private TestCase smallest;
  private Outcome outcome;

  /** Runs a candidate. */
  interface Runner {
    Outcome run(TestCase testCase) throws SQLException;
  }

  Shrinker(Runner runner, TestCase failingCase, Outcome outcome) {
    this.runner = runner;
    this.smallest = failingCase;
    this.outcome = outcome;
  }

  /** Returns the script of the smallest failing case found. */
  String shrink() throws SQLException {
    for (String setting : smallest.settings()) {
      List<String> others =
          smallest.settings().stream().filter(other -> !other.equals(setting)).toList();
      tryCase(new TestCase(smallest.tables(), others, smallest.query()));
    }
    shrinkQuery();
    removeUnusedTables();
    for (int index = 0; index < smallest.tables().size(); index++) {
      shrinkRows(index);
    }
    shrinkQuery();
    removeUnusedTables();
    return smallest.formatScript(outcome.verdict() + ": " + outcome.detail());
  }

  private void shrinkQuery() throws SQLException {
    Sql previous;
    do {
      previous = smallest.query();
      List<Sql> variants = previous.listVariants();
      int index = 0;
      while (index < variants.size()) {
        if (tryCase(new TestCase(smallest.tables(), smallest.settings(), variants.get(index)))) {
          variants = smallest.query().listVariants();
        } else {
          index++;
        }
      }
    } while (!smallest.query().equals(previous));
  }

  private void removeUnusedTables() throws SQLException {
    StringBuilder references = new StringBuilder(smallest.query().toString());
    List<GeneratedTable> used = new ArrayList<>();
    for (GeneratedTable table : smallest.tables().reversed()) {
      if (references.indexOf(table.getName()) >= 0) {
        used.addFirst(table);
        references.append(table.definition());
      }
    }
    tryCase(new TestCase(used, smallest.settings(), smallest.query()));
  }

  /** Removes ranges of rows, halving their length down to a sixteenth of the table. */
  private void shrinkRows(int tableIndex) throws SQLException {
    for (int length = getRows(tableIndex).size();
        length > getRows(tableIndex).size() / 16;
        length /= 2) {
      int start = 0;
      while (start < getRows(tableIndex).size()) {
        List<String> rows = new ArrayList<>(getRows(tableIndex));
        rows.subList(start, Math.min(rows.size(), start + length)).clear();
        List<GeneratedTable> tables = new ArrayList<>(smallest.tables());
        tables.set(tableIndex, tables.get(tableIndex).withRows(rows));
        start += tryCase(new TestCase(tables, smallest.settings(), smallest.query())) ? 0 : length;
      }
    }
  }

  private List<String> getRows(int tableIndex) {
    return smallest.tables().get(tableIndex).rows();
  }

  private boolean tryCase(TestCase candidate) throws SQLException {
    if (System.nanoTime() - deadlineNanos > 0) {
      return false;
    }
    Outcome candidateOutcome = runner.run(candidate);
    if (!candidateOutcome.resembles(outcome)) {
      return false;
    }
    smallest = candidate;
    outcome = candidateOutcome;
    return true;
  }
}
