package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the changes between which cached queries are repeated. The tables shrink to a part of
 * their rows and grow again, so no join or integer exceeds what the generators allowed for.
 */
final class ChangeGenerator {
  private static final int PART_COUNT = 3;
  private static final String COPY_SUFFIX = "_rows";

  private final Choices choices;

  /**
   * All tables get the same kind of row change, or one kind would hide a stale answer to the other.
   */
  private final boolean updatesRows;

  private final List<String> initialLoad = new ArrayList<>();
  private final List<String> firstAppend = new ArrayList<>();
  private final List<String> secondAppend = new ArrayList<>();
  private final List<String> rowChange = new ArrayList<>();

  /** Statements that both databases run. */
  record Step(String name, List<String> statements) {}

  private ChangeGenerator(long seed) {
    choices = new Choices(seed);
    updatesRows = seed % 2 == 0;
  }

  /**
   * The first column of each of {@code tables} must be an integer. Most queries store a state at
   * the first append, and merge it at the second.
   */
  static List<Step> generateSteps(long seed, List<GeneratedTable> tables, Connection reference)
      throws SQLException {
    ChangeGenerator generator = new ChangeGenerator(seed);
    for (GeneratedTable table : tables) {
      if (table.kind().equals("TABLE")) {
        generator.addTable(table.getName(), reference);
      }
    }
    return List.of(
        new Step("the initial load", generator.initialLoad),
        new Step("the first append", generator.firstAppend),
        new Step("the second append", generator.secondAppend),
        new Step("the row change", generator.rowChange));
  }

  /** Returns the statement that drops the copy of {@code table} from which the steps load it. */
  static String formatCopyDrop(GeneratedTable table) {
    return "DROP TABLE IF EXISTS " + table.getName() + COPY_SUFFIX;
  }

  private void addTable(String name, Connection reference) throws SQLException {
    String key =
        Answer.fetch(reference, "SELECT * FROM " + name + " LIMIT 0").columnNames().getFirst();
    String keyCount =
        Jdbc.queryStrings(reference, "SELECT coalesce(max(%s), 0) + 1 FROM %s".formatted(key, name))
            .getFirst();
    // Ascending keys make outer joins and grouped subqueries incremental.
    String partIndex =
        choices.decide(0.5)
            ? key + " * " + PART_COUNT + " / " + keyCount
            : key + " % " + PART_COUNT;
    String copyName = name + COPY_SUFFIX;
    String append = "INSERT INTO " + name + " SELECT * FROM " + copyName + " WHERE " + partIndex;
    initialLoad.add("CREATE TABLE " + copyName + " AS SELECT * FROM " + name);
    initialLoad.add("TRUNCATE " + name);
    initialLoad.add(append + " = 0");
    boolean hasSecondAppend = choices.decide(0.6);
    firstAppend.add(append + (hasSecondAppend ? " = 1" : " > 0"));
    if (hasSecondAppend) {
      secondAppend.add(append + " > 1");
    }
    // The update keeps unique keys unique, so it adds no ties to an ORDER BY.
    String change =
        updatesRows
            ? "UPDATE %1$s SET %2$s = -1 - %2$s".formatted(name, key)
            : "DELETE FROM " + name;
    rowChange.add(change + " WHERE " + key + " % 4 = " + choices.pickBetween(0, 3));
  }
}
