package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.coordinator.query.QueryRunner;
import dev.trivet.coordinator.query.UnavailableSectionException;
import dev.trivet.coordinator.transaction.LatestReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.storage.repair.UnreadableSection;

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
      if (retryCount == MAX_RETRY_COUNT || !isSectionError(error)) {
        throw error;
      }
      try (LatestReplicas replicas = openLatestReplicas(error)) {
        if (Plans.findNodes(request.query().root(), Scan.class).stream()
            .anyMatch(scan -> replicas.hasMovedLoads(request.snapshot(), scan.tableId()))) {
          return runQuery(
              request.withSnapshot(replicas.followMoves(request.snapshot())), retryCount + 1);
        }
        throw UnreadableSection.translateDeletedSection(error, replicas::isLoadObsolete);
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

  private static boolean isSectionError(TrivetException error) {
    return error instanceof UnavailableSectionException
        || error.getSqlState() == SqlState.SNAPSHOT_TOO_OLD
        || UnreadableSection.parseError(error).isPresent();
  }
}
