package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** What all parts of one statement's binding share. */
final class BindContext {
  private final CatalogSnapshot snapshot;
  private final SessionContext session;
  private final Parameters parameters;
  private final Typing typing;
  private final PlanContext plans;
  private final Set<String> relationNames = new HashSet<>();
  private int nestingDepth;
  private boolean readsCatalog;

  BindContext(
      CatalogSnapshot snapshot,
      SessionContext session,
      Parameters parameters,
      boolean guardsSubqueries) {
    plans = new PlanContext(guardsSubqueries);
    this.snapshot = snapshot;
    this.session = session;
    this.parameters = parameters;
    this.typing = new Typing(session.getTimeZone(), parameters);
  }

  CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  SessionContext getSession() {
    return session;
  }

  Parameters getParameters() {
    return parameters;
  }

  Typing getTyping() {
    return typing;
  }

  PlanContext getPlans() {
    return plans;
  }

  /** Returns the modifiable set of tables and views that the statement has named so far. */
  Set<String> getRelationNames() {
    return relationNames;
  }

  boolean isCatalogRead() {
    return readsCatalog;
  }

  void markCatalogRead() {
    readsCatalog = true;
  }

  /** Returns whether this is a query of {@code pg_catalog} in which {@code plan} has no row. */
  boolean isEmptyCatalogPlan(PlanNode plan) {
    return readsCatalog && PlanProperties.isEmpty(plan);
  }

  /** Runs {@code step} one nesting level deeper. The parser cannot see the depth that views add. */
  <T> T bindNested(int position, Supplier<T> step) {
    SqlLimits.checkNestingDepth(++nestingDepth, position);
    SqlLimits.checkInterrupted();
    try {
      return step.get();
    } finally {
      nestingDepth--;
    }
  }
}
