package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Precondition.NoAddedRows;
import dev.trivet.catalog.Table;
import dev.trivet.io.Clock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Enforces PRIMARY KEY, UNIQUE and CHECK constraints for all writes of one transaction. Every
 * committed table satisfies its enforced constraints, and a deletion cannot violate one. So it is
 * enough to validate the staged loads against each other and against the committed ones, and to
 * commit only if the table has no others by then. Each pair of loads is compared once.
 */
final class ConstraintValidator {
  private final @Nullable ConstraintQueries queries;
  private final Clock clock;

  /** The tables with a staged load or definition, in the order in which they are validated. */
  private final Map<Long, TableValidation> tables = new LinkedHashMap<>();

  private boolean hasUnvalidatedChanges;
  private long longestMillis;

  ConstraintValidator(@Nullable ConstraintQueries queries, Clock clock) {
    this.queries = queries;
    this.clock = clock;
  }

  /** {@code isCopy} is whether the rows were stored before, as those of a rewrite. */
  void recordLoad(LoadRecord load, boolean isCopy) {
    openTable(load.tableId()).addLoad(load.loadId(), isCopy);
    hasUnvalidatedChanges = true;
  }

  void recordDefinition(Change change) {
    if (change instanceof Change.RedefineTable redefine
        && redefine.constraints().hasEnforcedEntry()) {
      openTable(redefine.tableId()).recordRedefinition();
      hasUnvalidatedChanges = true;
    }
  }

  /** See {@link Transaction#recordArbiters}. */
  void recordArbiters(long tableId, List<Constraint> keys) {
    Optional.ofNullable(tables.get(tableId)).ifPresent(table -> keys.forEach(table::recordArbiter));
  }

  /** Records that the rows of {@code table} come from a committed state with its constraints. */
  void recordRestoredTable(Table table) {
    if (table.getConstraints().hasEnforcedEntry()) {
      openTable(table.id()).acceptRestoredRows(table);
    }
  }

  /** Returns the tables to which the commit adds rows, or whose rows it has validated. */
  Set<Long> getTableIds() {
    return tables.keySet();
  }

  long getLongestMillis() {
    return longestMillis;
  }

  /** Returns whether the transaction writes a table with an enforced constraint. */
  boolean hasConstraints(CatalogState committed) {
    return tables.values().stream().anyMatch(table -> table.hasConstraints(committed));
  }

  boolean hasConstraints(long tableId, CatalogState committed) {
    return tables.getOrDefault(tableId, new TableValidation(tableId)).hasConstraints(committed);
  }

  /** Returns whether {@link #validateRows} has work even if no other transaction has committed. */
  boolean hasUnvalidatedChanges(CatalogState committed) {
    return hasUnvalidatedChanges && hasConstraints(committed);
  }

  /**
   * Throws if a row violates a constraint, and otherwise returns what keeps that result true.
   *
   * @param staged {@code committed} with the transaction's changes
   * @param includesDeferred whether initially deferred keys are validated too
   */
  List<NoAddedRows> validateRows(
      CatalogState committed, CatalogState staged, boolean includesDeferred) {
    long startNanos = clock.getNanoTime();
    List<NoAddedRows> preconditions = new ArrayList<>();
    for (TableValidation table : tables.values()) {
      if (table.hasConstraints(committed)) {
        ConstraintQueries runner =
            Objects.requireNonNull(queries, "the transaction cannot validate constraints");
        table
            .validateRows(runner, committed, staged, includesDeferred)
            .ifPresent(preconditions::add);
      }
    }
    hasUnvalidatedChanges = false;
    longestMillis =
        Math.max(longestMillis, TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos));
    return preconditions;
  }

  private TableValidation openTable(long tableId) {
    return tables.computeIfAbsent(tableId, TableValidation::new);
  }
}
