package dev.trivet.session.definition;

import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;

/** Runs one statement that changes only the catalog. */
public interface DefinitionHandler {
  /** Returns the command tag, which also names the statement in errors. */
  String getTag();

  /** Returns whether a READ ONLY user may run the statement, given the privileges that it needs. */
  default boolean changesOnlyRoles() {
    return false;
  }

  /**
   * Returns the relations that the statement changes. A READ ONLY user may change temporary ones.
   */
  default List<QualifiedName> listTargets() {
    return List.of();
  }

  void stageChanges(DefinitionContext context, Transaction transaction);
}
