package dev.trivet.columnar;

/**
 * The ways in which a statement runs again after an error. {@link #appliesTo} is the only place
 * that decides which errors each one covers. The loops only perform them and bound their number. A
 * query tries those that apply in the order of their declaration.
 */
public enum Retry {
  /** The query avoids the node or the connection that has failed. */
  ON_OTHER_WORKERS,
  /** The query is planned without late lookups and deferred joins. */
  WITHOUT_SPECULATION,
  /** The query also uses the workers that it has avoided, which may have an intact copy. */
  ON_ALL_WORKERS,
  /** The query is planned afresh, so that no worker also runs the task of a lost one. */
  WITH_ONE_TASK_PER_WORKER,
  /** The query reads its snapshot from the replicas to which the loads have moved since. */
  ON_LATEST_REPLICAS,
  /** The statement is bound with the part that its plan has demanded. */
  WITH_DEMANDED_PART,
  /** The statement is bound with guards, so that it evaluates no row that its result omits. */
  WITH_GUARDS,
  /** Like {@link #WITH_GUARDS}, after any error that a row which a view hides may have caused. */
  WITH_VIEW_BARRIERS,
  /** A load uses the failed replica again, or else its client is told to repeat the load. */
  ON_SAME_REPLICA;

  public boolean appliesTo(TrivetException error) {
    SqlState state = error.getSqlState();
    ErrorDetail detail = error.getDetail();
    return switch (this) {
      case ON_OTHER_WORKERS ->
          isConnectionLoss(state) || state == SqlState.IO_ERROR || state == SqlState.DISK_FULL;
      case WITHOUT_SPECULATION -> state == SqlState.CARDINALITY_VIOLATION;
      case ON_ALL_WORKERS -> state == SqlState.DATA_CORRUPTED;
      case WITH_ONE_TASK_PER_WORKER -> state == SqlState.OUT_OF_MEMORY;
      case ON_LATEST_REPLICAS ->
          state == SqlState.SNAPSHOT_TOO_OLD
              || detail instanceof ErrorDetail.UnreadableSection
              || detail instanceof ErrorDetail.UnavailableSection;
      case WITH_DEMANDED_PART -> detail instanceof ErrorDetail.PlanDemand;
      case WITH_GUARDS -> state == SqlState.CARDINALITY_VIOLATION || state.isDataError();
      case WITH_VIEW_BARRIERS -> state.isLimitError() || state == SqlState.FEATURE_NOT_SUPPORTED;
      // The last state is that of a load whose staged rows the worker was told to discard.
      case ON_SAME_REPLICA ->
          isConnectionLoss(state)
              || state == SqlState.SERIALIZATION_FAILURE
              || state == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
    };
  }

  private static boolean isConnectionLoss(SqlState state) {
    return state == SqlState.CONNECTION_FAILURE
        || state == SqlState.CANNOT_CONNECT_NOW
        || state == SqlState.ADMIN_SHUTDOWN;
  }
}
