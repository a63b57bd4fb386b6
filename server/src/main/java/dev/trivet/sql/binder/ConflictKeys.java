package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.MergeClause;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Resolves the keys that an ON CONFLICT clause arbitrates. */
public final class ConflictKeys {
  private ConflictKeys() {}

  /** Returns at most one key unless {@code target} is unspecified. */
  public static List<Constraint> resolveKeys(Table table, Statement.ConflictTarget target) {
    List<Constraint> keys =
        table.getConstraints().entries().stream()
            .filter(createMatcher(table, target))
            .filter(Constraint::isUniqueKey)
            .toList();
    List<Constraint> enforced = keys.stream().filter(Constraint::isEnforced).toList();
    if (enforced.stream().anyMatch(key -> key.timing() != Constraint.Timing.NOT_DEFERRABLE)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "ON CONFLICT does not support deferrable unique constraints as arbiters");
    }
    // The statement would store duplicates of a key that it seems to respect.
    if (enforced.isEmpty()
        ? !keys.isEmpty()
        : target.isUnspecified() && enforced.size() < keys.size()) {
      String name = keys.stream().filter(key -> !key.isEnforced()).findFirst().orElseThrow().name();
      throw new TrivetException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "ON CONFLICT needs an enforced key, but constraint \"%s\" is not enforced: use ALTER TABLE ... VALIDATE CONSTRAINT"
              .formatted(name));
    }
    if (target.isUnspecified()) {
      return enforced;
    }
    // Of two keys with the same columns, one with NULLS NOT DISTINCT has all conflicts of the
    // other.
    return List.of(
        enforced.stream()
            .max(Comparator.comparing(Constraint::nullsNotDistinct))
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "there is no unique or exclusion constraint matching the ON CONFLICT specification")));
  }

  /** Returns whether {@code upsert} may give a conflicting row another value of {@code key}. */
  public static boolean isAssigned(Constraint key, Statement.Upsert upsert) {
    return ((MergeClause.Update) upsert.update().action())
        .assignments().stream()
            .filter(
                assignment ->
                    key.columnNames().contains(Identifiers.truncateName(assignment.columnName())))
            .anyMatch(
                assignment ->
                    !(assignment.value() instanceof SqlExpression.ColumnName column
                        && column.qualifiers().equals(List.of(Statement.Upsert.PROPOSED_ROW_NAME))
                        && column.name().equals(assignment.columnName())));
  }

  public static TrivetException createRepetitionError(Table table) {
    return new TrivetException(
        SqlState.CARDINALITY_VIOLATION,
        "ON CONFLICT DO UPDATE command cannot affect row a second time: several rows for table \"%s\" have the same key"
            .formatted(table.name()));
  }

  private static Predicate<Constraint> createMatcher(Table table, Statement.ConflictTarget target) {
    String name = target.constraintName();
    if (name == null) {
      Set<Integer> indexes =
          Set.copyOf(
              TableDefinitions.findColumnIndexes(
                  table, target.columnNames().stream().distinct().toList()));
      return key ->
          target.isUnspecified() || Set.copyOf(table.findColumnIndexes(key)).equals(indexes);
    }
    Constraint named =
        table
            .getConstraints()
            .findEntry(name)
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"%s\" for table \"%s\" does not exist"
                            .formatted(name, table.name())));
    if (!named.isUniqueKey()) {
      throw new TrivetException(
          SqlState.WRONG_OBJECT_TYPE, "constraint in ON CONFLICT clause has no associated index");
    }
    return named::equals;
  }
}
