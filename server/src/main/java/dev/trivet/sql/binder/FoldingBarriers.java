package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns of the subqueries that PostgreSQL does not merge into the enclosing query. Constant
 * folding changes neither their types, nor the expressions that read them.
 */
final class FoldingBarriers {
  private final Map<Column, Integer> barrierCounts = new HashMap<>();

  /** The unmerged subqueries whose plans in PostgreSQL have no columns besides their result's. */
  private final List<Relation> removableSources = new ArrayList<>();

  private final Set<SelectBlock> blocksWithHiddenKeys =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<SelectBlock> aggregatingBlocks =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** Records that {@code block} has groups or windows. */
  void addAggregatingBlock(SelectBlock block) {
    aggregatingBlocks.add(block);
  }

  /** Records and returns the {@code rows} of a view, a CTE or a subquery in FROM. */
  Relation addSource(Query query, Relation rows) {
    if (!isMerged(query)) {
      addColumns(rows);
      if ((query.body() instanceof QueryBody.SetOperation operation
              && operation.operator() == QueryBody.SetOperator.UNION)
          || (query.body() instanceof SelectBlock block && !blocksWithHiddenKeys.contains(block))) {
        removableSources.add(rows);
      }
    }
    return rows;
  }

  /** Records that {@code block} groups or sorts by an expression that its select list lacks. */
  void addBlockWithHiddenKey(SelectBlock block) {
    blocksWithHiddenKeys.add(block);
  }

  /** If {@code result} only repeats a subquery's columns, PostgreSQL runs that subquery's plan. */
  void removeTrivialScan(Query query, Relation result) {
    if (!(query.body() instanceof SelectBlock)
        || !query.order().isEmpty()
        || query.limit() != null
        || query.offset() != null) {
      return;
    }
    for (Relation source : removableSources.reversed()) {
      if (source.columns().equals(result.columns())) {
        if (skipProjections(result.plan()).equals(skipProjections(source.plan()))) {
          source.columns().forEach(column -> barrierCounts.merge(column, -1, Integer::sum));
        }
        return;
      }
    }
  }

  private static PlanNode skipProjections(PlanNode plan) {
    return plan instanceof PlanNode.Project || plan instanceof PlanNode.Shared
        ? skipProjections(plan.children().getFirst())
        : plan;
  }

  /** Records the {@code rows} of UNION ALL or of several VALUES, also at the top of a statement. */
  void addBody(QueryBody body, Relation rows) {
    if ((body instanceof QueryBody.ValueRows values && values.rows().size() > 1)
        || (body instanceof QueryBody.SetOperation operation
            && operation.operator() == QueryBody.SetOperator.UNION
            && operation.all())) {
      addColumns(rows);
    }
  }

  void addColumns(Relation rows) {
    rows.columns().forEach(column -> barrierCounts.merge(column, 1, Integer::sum));
  }

  boolean containsColumn(Column column) {
    return barrierCounts.getOrDefault(column, 0) > 0;
  }

  private boolean isMerged(Query query) {
    return query.equals(Query.of(query.body()))
        && switch (query.body()) {
          case SelectBlock block ->
              !block.distinct()
                  && block.distinctOn().isEmpty()
                  && !aggregatingBlocks.contains(block);
          case QueryBody.ValueRows _ -> true;
          default -> false;
        };
  }
}
