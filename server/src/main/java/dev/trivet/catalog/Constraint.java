package dev.trivet.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY constraint. A foreign key is never enforced.
 *
 * @param id unique among the constraints of its table, and never reused
 * @param columnNames those of the key, or the distinct ones that a CHECK reads
 * @param reference null unless this is a foreign key
 * @param condition null unless this is a CHECK
 */
public record Constraint(
    long id,
    String name,
    Kind kind,
    List<String> columnNames,
    Timing timing,
    @Nullable Reference reference,
    @Nullable Condition condition,
    boolean nullsNotDistinct,
    Enforcement enforcement) {
  public Constraint {
    // Formats 1 to 7 have none, and their rows may violate the key.
    enforcement = Objects.requireNonNullElse(enforcement, Enforcement.NOT_ENFORCED);
  }

  /** The constants' names are part of the stored format, as are those of the enums below. */
  public enum Kind {
    PRIMARY_KEY,
    UNIQUE,
    CHECK,
    FOREIGN_KEY;

    public String formatKeyword() {
      return name().replace('_', ' ');
    }
  }

  /** Which rows satisfy the constraint. */
  public enum Enforcement {
    NOT_ENFORCED,
    /** Those that were inserted or updated since the CHECK was added. */
    NOT_VALID,
    /** All rows, in every catalog version that has this value. */
    ENFORCED
  }

  /**
   * The text of a CHECK, split at its column references. Its literals are read in {@code timeZone}.
   *
   * @param columnIndexes for each reference, an index in the constraint's columns
   * @param textParts the text before each reference, and that after the last
   */
  public record Condition(List<String> textParts, List<Integer> columnIndexes, String timeZone) {}

  /** Whether a key is validated after each statement or, if initially deferred, at the commit. */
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
    public Optional<Constraint> findKey(Table table) {
      return table.getConstraints().findEntry(keyId);
    }

    public List<String> listColumnNames(Table table) {
      return keyPositions.stream().map(findKey(table).orElseThrow().columnNames::get).toList();
    }
  }

  /** Returns whether this is a PRIMARY KEY or UNIQUE constraint. */
  public boolean isUniqueKey() {
    return kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE;
  }

  /** Returns whether new rows must satisfy this constraint. */
  public boolean isEnforced() {
    return enforcement != Enforcement.NOT_ENFORCED;
  }

  /** Returns the text of a CHECK, with {@code quoteName} applied to each column's name. */
  public String formatCondition(UnaryOperator<String> quoteName) {
    List<String> parts = Objects.requireNonNull(condition).textParts;
    StringBuilder text = new StringBuilder(parts.getFirst());
    for (int index = 0; index < condition.columnIndexes.size(); index++) {
      text.append(quoteName.apply(columnNames.get(condition.columnIndexes.get(index))))
          .append(parts.get(index + 1));
    }
    return text.toString();
  }

  public Constraint withName(String newName) {
    return new Constraint(
        id,
        newName,
        kind,
        columnNames,
        timing,
        reference,
        condition,
        nullsNotDistinct,
        enforcement);
  }

  public Constraint withEnforcement(Enforcement newEnforcement) {
    return new Constraint(
        id,
        name,
        kind,
        columnNames,
        timing,
        reference,
        condition,
        nullsNotDistinct,
        newEnforcement);
  }

  Constraint mapColumnNames(UnaryOperator<String> mapper) {
    return new Constraint(
        id,
        name,
        kind,
        columnNames.stream().map(mapper).toList(),
        timing,
        reference,
        condition,
        nullsNotDistinct,
        enforcement);
  }

  Constraint mapReferencedTable(LongUnaryOperator mapper) {
    return reference == null
        ? this
        : new Constraint(
            id,
            name,
            kind,
            columnNames,
            timing,
            new Reference(
                mapper.applyAsLong(reference.tableId),
                reference.keyId,
                reference.keyPositions,
                reference.rules),
            condition,
            nullsNotDistinct,
            enforcement);
  }
}
