package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.TemporarySchemas;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A session's temporary schema, which enters the catalog with its first relation. */
public final class TemporarySchema implements AutoCloseable {
  private final TemporarySchemas registry;
  private final Schema schema;

  /** By table id. They end with the session, so the catalog does not store them. */
  private final Map<Long, Statement.CommitAction> commitActions = new LinkedHashMap<>();

  private boolean mayExist;
  private boolean isUsedByTransaction;
  private boolean isDropAcceptedByTransaction;

  /** Whether a commit, also one with an unknown outcome, has created the schema. */
  private boolean isCommitted;

  public TemporarySchema(TemporarySchemas registry) {
    this.registry = registry;
    schema = registry.reserveSchema();
  }

  public long getId() {
    return schema.id();
  }

  /**
   * Throws if the leader has dropped the schema, because its names could now denote permanent
   * tables.
   */
  public void checkNotDropped(CatalogState state) {
    if (isCommitted && !isDropAcceptedByTransaction && !existsIn(state)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this session's temporary tables were dropped while its coordinator was unreachable, or the commit that created them had an unknown outcome: run DISCARD TEMP, or connect again");
    }
  }

  /** Stages the drop of every temporary relation. */
  public void discardRelations(DefinitionContext context, Supplier<Transaction> beginWrite) {
    if (!mayExist) {
      return;
    }
    CatalogState state = context.getSnapshot().getState();
    if (isCommitted && !existsIn(state)) {
      // As after any write, no ROLLBACK TO SAVEPOINT can follow.
      Transaction _ = beginWrite.get();
      isDropAcceptedByTransaction = true;
    }
    List<StoredRelation> relations = state.listRelations(schema.id());
    if (!relations.isEmpty()) {
      new RelationChanges(context, beginWrite.get()).dropRelations(relations, true);
    }
  }

  /** Stages the ON COMMIT actions, so that they are part of the transaction's own entry. */
  public void stageCommitActions(Transaction transaction) {
    if (commitActions.isEmpty()) {
      return;
    }
    try (CatalogSnapshot snapshot = transaction.openSnapshot()) {
      CatalogState state = snapshot.getState();
      // A table that this transaction drops remains if the commit fails.
      commitActions
          .keySet()
          .removeIf(
              id ->
                  state.findRelation(id).isEmpty()
                      && transaction.getCommittedState().findRelation(id).isEmpty());
      commitActions.forEach(
          (tableId, action) -> {
            if (state.findRelation(tableId).orElse(null) instanceof Table table) {
              if (action == Statement.CommitAction.DROP) {
                transaction.dropTable(tableId, true);
              } else if (!table.loads().isEmpty()) {
                transaction.truncateTable(tableId);
              }
            }
          });
    }
  }

  /** Must precede {@link #endTransaction} if the transaction may or may not have committed. */
  public void recordUnknownOutcome() {
    isCommitted |= isUsedByTransaction;
  }

  public void endTransaction(boolean committed) {
    if (committed) {
      isCommitted = isUsedByTransaction || (isCommitted && !isDropAcceptedByTransaction);
    }
    isUsedByTransaction = false;
    isDropAcceptedByTransaction = false;
  }

  @Override
  public void close() {
    registry.releaseSchema(schema.id(), mayExist);
  }

  /** Returns the schema for a new relation, and stages its creation unless {@code state} has it. */
  Schema prepareSchema(CatalogState state, Transaction transaction) {
    mayExist = true;
    isUsedByTransaction = true;
    if (!existsIn(state)) {
      transaction.getObjectChanges().editObjects(List.of(new ObjectEdit.CreateSchema(schema)));
    }
    return schema;
  }

  void setCommitAction(Table table, Statement.CommitAction action) {
    if (action != Statement.CommitAction.UNSPECIFIED && table.getSchemaId() != schema.id()) {
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION,
          "ON COMMIT needs a temporary table, but \"%s\" is permanent".formatted(table.name()));
    }
    if (action == Statement.CommitAction.DROP || action == Statement.CommitAction.DELETE_ROWS) {
      commitActions.put(table.id(), action);
    }
  }

  private boolean existsIn(CatalogState state) {
    return state.database().findSchema(schema.id()).isPresent();
  }
}
