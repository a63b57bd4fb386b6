package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The columns of the subqueries that PostgreSQL does not merge into the enclosing query. Constant
 * folding changes neither their types, nor the expressions that read them.
 */
final class FoldingBarriers {
  private final Set<Column> columns = new HashSet<>();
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
    }
    return rows;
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
    columns.addAll(rows.columns());
  }

  boolean containsColumn(Column column) {
    return columns.contains(column);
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
