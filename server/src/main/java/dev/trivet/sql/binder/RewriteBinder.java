package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Binds the rows of {@code table} as ALTER TABLE changes them. Its statistics cover hidden columns.
 */
final class RewriteBinder {
  private final BindContext context;
  private final Relation rows;
  private final Scope scope;

  RewriteBinder(BindContext context, Table table) {
    this.context = context;
    RowChangeBinder changes = new RowChangeBinder(context, table);
    rows = changes.bindTargetScan();
    scope = Scope.EMPTY.nest(changes.createNamespace(rows, null));
  }

  /** Returns the new rows, each with its {@link HiddenColumn#LABEL_ID}. */
  Relation bindRows(List<ColumnSource> sources, TableLayout layout) {
    List<Expression> values = new ArrayList<>();
    for (ColumnLayout column : layout.columns()) {
      values.add(bindValue(sources.get(values.size()), column));
    }
    values.add(rows.columns().get(rows.columns().size() - HiddenColumn.COUNT));
    List<String> names =
        HiddenColumn.extendLayout(layout, 1).columns().stream().map(ColumnLayout::name).toList();
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    List<Column> columns = builder.addDistinctColumns(values, names);
    return Relation.of(builder.getPlan(), columns, names);
  }

  /** Returns one row if {@code column} would have a NULL. */
  Relation bindFirstNull(ColumnSource source, ColumnLayout column) {
    PlanNode nulls =
        Plans.filter(rows.plan(), List.of(Conditions.isNull(bindValue(source, column))));
    return new QueryBinder(context)
        .bindQuery(
            SqlParser.parseQuery("SELECT 1 FROM null_rows LIMIT 1"),
            Scope.EMPTY.withCommonTables(
                Map.of("null_rows", Relation.of(context.getPlans().share(nulls)))));
  }

  private Expression bindValue(ColumnSource source, ColumnLayout column) {
    return switch (source) {
      case ColumnSource.Stored stored ->
          castValue(rows.columns().get(stored.columnIndex()), column);
      case ColumnSource.Computed computed ->
          castValue(
              new ExpressionBinder(context, scope, "transform expressions")
                  .bind(computed.expression()),
              column);
      case ColumnSource.Added added ->
          added.value() == null
              ? Constant.ofNull(column.type())
              : DefaultBinder.bindDefault(context, added.value(), column);
    };
  }

  private Expression castValue(Expression value, ColumnLayout column) {
    if (value instanceof Column && value.type().equals(column.type())) {
      return value;
    }
    try {
      return context.getTyping().castForAssignment(value, column.type(), column.name());
    } catch (TrivetException error) {
      throw error.getSqlState() == SqlState.DATATYPE_MISMATCH
          ? new TrivetException(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" cannot be cast automatically to type %s: add an explicit cast with USING"
                  .formatted(column.name(), column.type()),
              error)
          : error;
    }
  }
}
