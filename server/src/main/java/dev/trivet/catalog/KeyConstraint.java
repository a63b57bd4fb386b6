package dev.trivet.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A PRIMARY KEY, UNIQUE or FOREIGN KEY constraint. It is recorded for tools and never enforced, so
 * no plan may rely on it.
 *
 * @param id unique among the keys of its table, and never reused
 * @param reference null unless this is a foreign key
 */
public record KeyConstraint(
    long id,
    String name,
    Kind kind,
    List<String> columnNames,
    Timing timing,
    @Nullable Reference reference) {

  /** The constants' names are part of the stored format, as are those of the enums below. */
  public enum Kind {
    PRIMARY_KEY,
    UNIQUE,
    FOREIGN_KEY;

    public String formatKeyword() {
      return name().replace('_', ' ');
    }
  }

  /** When PostgreSQL would check the constraint. */
  public enum Timing {
    NOT_DEFERRABLE,
    DEFERRABLE,
    INITIALLY_DEFERRED
  }

  /** What PostgreSQL would do when a referenced row changes. */
  public enum Action {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT;

    public String formatKeyword() {
      return name().replace('_', ' ');
    }
  }

  /** The MATCH, ON UPDATE and ON DELETE clauses. */
  public record Rules(boolean matchesFully, Action onUpdate, Action onDelete) {}

  /**
   * The key that a foreign key refers to.
   *
   * @param keyPositions for each column of the foreign key, an index in that key's columns
   */
  public record Reference(long tableId, long keyId, List<Integer> keyPositions, Rules rules) {
    /** Returns nothing if {@code table}, which has {@link #tableId}, has lost the key. */
    public Optional<KeyConstraint> findKey(Table table) {
      return table.getConstraints().keys().stream().filter(key -> key.id == keyId).findAny();
    }

    public List<String> listColumnNames(Table table) {
      return keyPositions.stream().map(findKey(table).orElseThrow().columnNames::get).toList();
    }
  }

  public KeyConstraint withName(String newName) {
    return new KeyConstraint(id, newName, kind, columnNames, timing, reference);
  }

  KeyConstraint mapColumnNames(UnaryOperator<String> mapper) {
    return new KeyConstraint(
        id, name, kind, columnNames.stream().map(mapper).toList(), timing, reference);
  }

  KeyConstraint mapReferencedTable(LongUnaryOperator mapper) {
    return reference == null
        ? this
        : new KeyConstraint(
            id,
            name,
            kind,
            columnNames,
            timing,
            new Reference(
                mapper.applyAsLong(reference.tableId),
                reference.keyId,
                reference.keyPositions,
                reference.rules));
  }
}
