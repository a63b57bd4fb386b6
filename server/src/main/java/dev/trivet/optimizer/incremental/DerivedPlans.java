package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.optimizer.Rewriter;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.binder.BoundQuery;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What all plans that reuse a state have in common. They start from the query's normalized plan,
 * and after a failure the query's own plan runs instead.
 */
public final class DerivedPlans {
  private static final Logger LOG = LoggerFactory.getLogger(DerivedPlans.class);
  private static final AtomicLong INTERNAL_ERROR_COUNT = new AtomicLong();

  private DerivedPlans() {}

  /** Returns a plan of {@code query} from which others may be derived. */
  public static PlanNode normalizePlan(BoundQuery query, CatalogSnapshot snapshot) {
    return Rewriter.normalizePlan(
        query.root(),
        RuleContext.createForAnalysis(
            query.root(), query.resultColumns(), query.allocator(), snapshot));
  }

  /**
   * Throws {@code error} of a derived plan if it ends the statement. The query's own plan may avoid
   * any other one, because it reads other rows and tables.
   */
  public static void checkRecoverable(RuntimeException error) {
    Futures.checkInterrupted();
    if (!(error instanceof TrivetException known)
        || known.getSqlState() == SqlState.INTERNAL_ERROR) {
      INTERNAL_ERROR_COUNT.incrementAndGet();
      LOG.warn("a plan that reuses a state has failed, so the query's own plan runs", error);
    } else if (known.getSqlState().getCode().startsWith("57")) {
      throw error;
    }
  }

  /** Returns how many internal errors {@link #checkRecoverable} has hidden in this process. */
  public static long getInternalErrorCount() {
    return INTERNAL_ERROR_COUNT.get();
  }
}
