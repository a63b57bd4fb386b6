package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.storage.table.StoredLoad;
import java.util.List;

/** Searches for rows that violate a constraint. Each method throws for the first that it finds. */
public interface ConstraintQueries {
  /**
   * The table that is validated.
   *
   * @param state has {@code table} with the transaction's changes; an open snapshot retains its
   *     files
   * @param isRedefined whether the statement has changed the table's definition, and inserted no
   *     rows
   */
  record Target(CatalogState state, Table table, boolean isRedefined) {}

  /** Requires that each row of {@code loads} satisfies all {@code checks}. */
  void requireConditions(Target target, List<Constraint> checks, List<StoredLoad> loads);

  /** Requires that no two rows of {@code loads} have the same {@code key}. */
  void requireDistinctKeys(Target target, Constraint key, List<StoredLoad> loads);

  /** Requires that no row of {@code loads} has the {@code key} of a row of {@code otherLoads}. */
  void requireDisjointKeys(
      Target target, Constraint key, List<StoredLoad> loads, List<StoredLoad> otherLoads);
}
