package dev.trivet.session.statement;

import dev.trivet.columnar.ErrorDetail.UnreadableSection;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.QueryRunner;
import dev.trivet.coordinator.transaction.LatestReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;

/** Runs a query again if it cannot read a section, and its loads have moved since it began. */
record MovedReplicaRetry(QueryRunner runner, Transactions transactions) {
  /** During a resize, loads keep moving although the unreadable section may stay unreadable. */
  private static final int MAX_RETRY_COUNT = 3;

  QueryResult runQuery(QueryRequest request) {
    return runQuery(request, 0);
  }

  private QueryResult runQuery(QueryRequest request, int retryCount) {
    try {
      return runner.run(request);
    } catch (TrivetException error) {
      if (retryCount == MAX_RETRY_COUNT || !Retry.ON_LATEST_REPLICAS.appliesTo(error)) {
        throw error;
      }
      try (LatestReplicas replicas = openLatestReplicas(error)) {
        if (Plans.findNodes(request.query().root(), Scan.class).stream()
            .anyMatch(scan -> replicas.hasMovedLoads(request.snapshot(), scan.tableId()))) {
          return runQuery(
              request.withSnapshot(replicas.followMoves(request.snapshot())), retryCount + 1);
        }
        throw translateDeletedSection(error, replicas);
      }
    }
  }

  /** Throws {@code queryError} if the catalog cannot be read. */
  private LatestReplicas openLatestReplicas(TrivetException queryError) {
    try {
      return new LatestReplicas(transactions);
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      throw queryError;
    }
  }

  /**
   * Returns {@code error}, but as an expired snapshot if every replica lacks a section of an
   * obsolete load. Workers forget that they have deleted a section when they restart.
   */
  private static TrivetException translateDeletedSection(
      TrivetException error, LatestReplicas replicas) {
    return error.getDetail() instanceof UnreadableSection section
            && section.isMissingEverywhere()
            && replicas.isLoadObsolete(section.loadId())
        ? new TrivetException(
            SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: " + error.getMessage(), error)
        : error;
  }
}
