package dev.trivet.session.definition;

import dev.trivet.coordinator.transaction.Transaction;

/** Runs one statement that changes only the catalog. */
public interface DefinitionHandler {
  /** Returns the command tag, which also names the statement in errors. */
  String getTag();

  /** Returns whether a READ ONLY user may run the statement, given the privileges that it needs. */
  default boolean changesOnlyRoles() {
    return false;
  }

  void stageChanges(DefinitionContext context, Transaction transaction);
}
