package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Binds the rows of an INSERT to the columns of its table. */
final class InsertBinder {
  private final BindContext context;
  private final Table table;
  private final Statement.Insert insert;
  private final DefaultBinder defaults;
  private final Set<Integer> absentIndexes = new HashSet<>();

  InsertBinder(BindContext context, Table table, Statement.Insert insert) {
    this.context = context;
    this.table = table;
    this.insert = insert;
    defaults = new DefaultBinder(context, table);
  }

  /** Returns all the table's columns in order. One that the statement omits has its default. */
  Relation bindRows() {
    List<Integer> targets = TableDefinitions.findColumnIndexes(table, insert.columnNames());
    List<ColumnLayout> layouts = table.layout().columns();
    Relation source = bindSource(targets);
    checkColumnCount(source.columns().size(), targets.size());
    List<Expression> values = new ArrayList<>();
    Set<Integer> assigned = Set.copyOf(targets.subList(0, source.columns().size()));
    for (int index = 0; index < layouts.size(); index++) {
      if (!assigned.contains(index)) {
        absentIndexes.add(index);
      }
      values.add(
          assigned.contains(index)
              ? Constant.ofNull(layouts.get(index).type())
              : defaults.bindAssignedColumn(index));
    }
    for (int index = 0; index < source.columns().size(); index++) {
      ColumnLayout target = layouts.get(targets.get(index));
      values.set(
          targets.get(index),
          context
              .getTyping()
              .castForAssignment(source.getValue(index), target.type(), target.name()));
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), source.plan());
    List<Column> columns = builder.addDistinctColumns(values, table.getColumnNames());
    Relation rows = Relation.of(builder.getPlan(), columns, table.getColumnNames());
    return insert.skippedConflicts() == null
        ? rows
        : skipConflicts(rows.sortByKeys(source.order()), insert.skippedConflicts());
  }

  private Relation skipConflicts(Relation rows, Statement.ConflictTarget target) {
    if (!target.isUnspecified()) {
      context.getRelationUses().add(new RelationUse(table, Privilege.SELECT, null, 0));
    }
    List<Constraint> keys = ConflictKeys.resolveKeys(table, target);
    return keys.isEmpty()
        ? Relation.of(rows.plan(), rows.columns(), rows.names())
        : new ProposedRows(context, table, rows).skipConflicts(keys);
  }

  /** Returns the columns that {@link #bindRows} has given their default in every row. */
  Set<Integer> getAbsentIndexes() {
    return Set.copyOf(absentIndexes);
  }

  private Relation bindSource(List<Integer> targets) {
    Query query = insert.query();
    if (!(query.body() instanceof QueryBody.ValueRows values && query.equals(Query.of(values)))) {
      return new QueryBinder(context).bindQuery(query, Scope.EMPTY);
    }
    int columnCount = ValuesBinder.getColumnCount(values);
    checkColumnCount(columnCount, targets.size());
    IntStream.range(0, columnCount)
        .filter(
            index ->
                values.rows().stream()
                    .allMatch(row -> row.get(index) instanceof SqlExpression.DefaultValue))
        .forEach(index -> absentIndexes.add(targets.get(index)));
    List<Column> columns =
        targets.subList(0, columnCount).stream()
            .map(table.layout().columns()::get)
            .map(target -> context.getPlans().allocate(target.name(), target.type()))
            .toList();
    ValuesBinder binder = new ValuesBinder(context, Scope.EMPTY);
    IntFunction<Expression> bindDefault = index -> defaults.bindAssignedColumn(targets.get(index));
    return insert.skippedConflicts() == null
        ? binder.bindForAssignment(values, columns, bindDefault)
        : binder.bindInOrder(values, columns, bindDefault);
  }

  private void checkColumnCount(int valueCount, int targetCount) {
    checkColumnCount(
        valueCount, targetCount, !insert.columnNames().isEmpty(), insert.table().position());
  }

  static void checkColumnCount(
      int valueCount, int targetCount, boolean hasColumnList, int position) {
    if (valueCount > targetCount || (valueCount < targetCount && hasColumnList)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          valueCount > targetCount
              ? "INSERT has more expressions than target columns"
              : "INSERT has more target columns than expressions",
          position);
    }
  }
}
