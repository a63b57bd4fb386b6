package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.Plans;
import dev.trivet.storage.table.HiddenColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * Binds the queries of a MERGE's stored actions. An action has the table's columns, whether it
 * deletes the row, and the hidden columns of the old row, which are zero for an insertion.
 */
final class MergeActionBinder {
  private static final String DUPLICATE_QUERY =
      """
      SELECT 1 FROM addresses AS a (section_key, load_id, word_index, row_bits)
      GROUP BY section_key, load_id, word_index, row_bits HAVING count(*) > 1 LIMIT 1""";

  private final BindContext context;
  private final RowChangeBinder changes;
  private final Relation actions;

  MergeActionBinder(BindContext context, Table table) {
    this.context = context;
    changes = new RowChangeBinder(context, table);
    actions = new RelationBinder(context).bindScan(table, table.layout());
  }

  /** Returns one row if two actions have the same old row. */
  Relation bindDuplicate() {
    return changes.queryAddresses(
        DUPLICATE_QUERY, filterMatchedActions(), RowChangeBinder.getAddress(actions));
  }

  /** Returns the rows of the deletion load. */
  Relation bindOldRows() {
    return changes.groupAddresses(filterMatchedActions(), RowChangeBinder.getAddress(actions));
  }

  /** Returns the inserted and updated rows, with their hidden columns. */
  Relation bindNewRows() {
    List<Column> columns = new ArrayList<>(actions.columns());
    Column isDeletion = columns.remove(columns.size() - HiddenColumn.COUNT - 1);
    return Relation.of(Plans.select(filterUnequal(isDeletion, Constant.TRUE), columns));
  }

  private PlanNode filterMatchedActions() {
    return filterUnequal(actions.columns().getLast(), Constant.ofLong(DataType.BIGINT, 0));
  }

  private PlanNode filterUnequal(Column column, Expression value) {
    return Plans.filter(
        actions.plan(), List.of(context.getTyping().resolveCall("<>", column, value)));
  }
}
