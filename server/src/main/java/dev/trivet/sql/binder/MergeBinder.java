package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.sql.ast.MergeClause;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;

/**
 * Binds the query of a MERGE or an ON CONFLICT DO UPDATE. The statistics of {@code table} cover its
 * hidden columns.
 */
final class MergeBinder {
  private static final Constant ZERO = Constant.ofLong(DataType.BIGINT, 0);

  /** A column's entry in a clause's list of values. */
  private static final long BYTES_PER_COLUMN = 8;

  /** A branch of a column's CASE, with its comparison and its value. */
  private static final long BYTES_PER_BRANCH = 4L * Expressions.BYTES_PER_TERM;

  private final BindContext context;
  private final Table table;
  private final int position;
  private final RowChangeBinder changes;
  private final Relation target;

  /**
   * @param number identifies the clause, and is zero for DO NOTHING
   * @param values the table's columns after the action, and whether it deletes the row
   */
  private record BoundClause(
      boolean isMatched, Expression condition, Expression number, List<Expression> values) {}

  MergeBinder(BindContext context, Table table, Statement.RowModification statement) {
    this.context = context;
    this.table = table;
    position = statement.table().position();
    changes = new RowChangeBinder(context, table);
    target = changes.bindTargetScan();
  }

  /** Returns a row for each action to apply, as {@link MergeActionBinder} describes. */
  Relation bindActions(Statement.Merge merge) {
    Scope outer = new QueryBinder(context).bindCommonTables(merge.commonTables(), Scope.EMPTY);
    FromBinder from = new FromBinder(context, outer);
    Source source = from.bindAll(List.of(merge.source()));
    Scope sourceScope = outer.nest(source.namespace());
    Scope joinScope =
        outer.nest(changes.createNamespace(target, merge.alias()).merge(source.namespace()));
    Expression condition =
        new ExpressionBinder(context, joinScope, "JOIN/ON").bindCondition(merge.condition());
    JoinType joinType =
        merge.clauses().stream().allMatch(MergeClause::isMatched) ? JoinType.INNER : JoinType.LEFT;
    PlanBuilder builder =
        new PlanBuilder(
            context.getPlans(), from.join(joinType, source.plan(), target.plan(), condition));
    List<BoundClause> clauses = new ArrayList<>();
    for (MergeClause clause : merge.clauses()) {
      clauses.add(
          bindClause(clause, clauses.size() + 1, clause.isMatched() ? joinScope : sourceScope));
    }
    changes.recordColumnReads(target);
    return selectActions(builder, clauses);
  }

  /** Like the other overload, for a MERGE of the proposed rows by the conflict target. */
  Relation bindActions(Statement.Upsert upsert) {
    changes.requirePrivilege(Privilege.INSERT);
    changes.requirePrivilege(Privilege.SELECT);
    Relation rows = new InsertBinder(context, table, upsert.insert()).bindRows();
    Constraint key = ConflictKeys.resolveKeys(table, upsert.target()).getFirst();
    ProposedRows proposed = new ProposedRows(context, table, rows);
    Expression isRepeated = proposed.addRepetitionTest(key);
    PlanBuilder builder = new PlanBuilder(context.getPlans(), proposed.getPlan());
    builder.addJoin(JoinType.LEFT, target.plan(), proposed.bindConflict(key, target));
    Namespace proposedNames =
        Namespace.of(rows.names(), rows.columns())
            .nameTable(null, Statement.Upsert.PROPOSED_ROW_NAME);
    BoundClause update =
        bindClause(
            upsert.update(),
            1,
            Scope.EMPTY.nest(changes.createNamespace(target, upsert.alias()).merge(proposedNames)));
    BoundClause insert =
        new BoundClause(
            false,
            new Expression.Case(
                List.of(isRepeated),
                List.of(
                    ErrorCalls.createFailingPredicate(ConflictKeys.createRepetitionError(table))),
                Constant.TRUE),
            Constant.ofLong(DataType.BIGINT, 2),
            Plans.concatenate(rows.columns(), List.of(Constant.FALSE)));
    return selectActions(builder, List.of(update, insert));
  }

  private Relation selectActions(PlanBuilder builder, List<BoundClause> clauses) {
    Expression isUnmatched =
        new Expression.Call("is_null", List.of(target.columns().getLast()), DataType.BOOLEAN);
    Column clauseNumber =
        builder.addColumn(
            new Expression.Case(
                List.of(isUnmatched),
                List.of(selectClause(clauses, false)),
                selectClause(clauses, true)));
    builder.addFilter(context.getTyping().resolveCall("<>", clauseNumber, ZERO));
    return projectActions(builder, clauses, clauseNumber);
  }

  private Relation projectActions(
      PlanBuilder builder, List<BoundClause> clauses, Column clauseNumber) {
    int columnCount = getTableColumns().size();
    List<Expression> values = new ArrayList<>();
    for (Column column : getTableColumns()) {
      values.add(selectValue(clauses, clauseNumber, values.size(), column));
    }
    values.add(selectValue(clauses, clauseNumber, columnCount, Constant.FALSE));
    for (Column hidden : target.columns().subList(columnCount, target.columns().size())) {
      values.add(new Expression.Coalesce(List.of(hidden, ZERO)));
    }
    List<String> names = new ArrayList<>(target.names());
    names.add(columnCount, "is_deletion");
    List<Column> columns = builder.addDistinctColumns(values, names);
    return Relation.of(builder.getPlan(), columns, names);
  }

  private BoundClause bindClause(MergeClause clause, int number, Scope scope) {
    TimeSlice.checkpoint();
    changes.requirePrivilege(clause.getPrivilege());
    // An INSERT assigns every column, however few it names.
    long columnBytes =
        BYTES_PER_COLUMN + (clause.action() instanceof MergeClause.Insert ? BYTES_PER_BRANCH : 0);
    context.getSession().reserveWorkingBytes(columnBytes * getTableColumns().size());
    SqlExpression syntax = clause.condition();
    Expression condition =
        syntax == null
            ? Constant.TRUE
            : new ExpressionBinder(context, scope, "WHEN").bindCondition(syntax);
    List<Expression> values = new ArrayList<>(bindValues(clause.action(), scope));
    values.add(clause.action() instanceof MergeClause.Delete ? Constant.TRUE : Constant.FALSE);
    return new BoundClause(
        clause.isMatched(),
        condition,
        clause.action() instanceof MergeClause.DoNothing
            ? ZERO
            : Constant.ofLong(DataType.BIGINT, number),
        values);
  }

  private List<? extends Expression> bindValues(MergeClause.Action action, Scope scope) {
    return switch (action) {
      case MergeClause.Update update ->
          changes
              .bindValues(update.assignments(), target, scope)
              .subList(0, getTableColumns().size());
      case MergeClause.Insert insert -> bindInsertedValues(insert, scope);
      case MergeClause.Delete _, MergeClause.DoNothing _ -> getTableColumns();
    };
  }

  private List<Expression> bindInsertedValues(MergeClause.Insert insert, Scope scope) {
    List<Integer> indexes = TableDefinitions.findColumnIndexes(table, insert.columnNames());
    InsertBinder.checkColumnCount(
        insert.values().size(), indexes.size(), !insert.columnNames().isEmpty(), position);
    DefaultBinder defaults = changes.defaults();
    List<Expression> assigned =
        new ExpressionBinder(context, scope, "VALUES")
            .bindForAssignment(
                insert.values(),
                indexes.stream().map(target.columns()::get).toList(),
                index -> defaults.bindAssignedColumn(indexes.get(index)));
    List<Expression> values = new ArrayList<>();
    for (int column = 0; column < getTableColumns().size(); column++) {
      int index = indexes.subList(0, assigned.size()).indexOf(column);
      values.add(index < 0 ? defaults.bindAssignedColumn(column) : assigned.get(index));
    }
    return values;
  }

  /** Returns the number of the first clause of one kind whose condition holds, or zero. */
  private static Expression selectClause(List<BoundClause> clauses, boolean isMatched) {
    List<BoundClause> candidates =
        clauses.stream().filter(clause -> clause.isMatched == isMatched).toList();
    return createCase(
        candidates.stream().map(BoundClause::condition).toList(),
        candidates.stream().map(BoundClause::number).toList(),
        ZERO);
  }

  private Expression selectValue(
      List<BoundClause> clauses, Column clauseNumber, int columnIndex, Expression defaultValue) {
    TimeSlice.checkpoint();
    List<BoundClause> assigning =
        clauses.stream()
            .filter(clause -> !clause.values.get(columnIndex).equals(defaultValue))
            .toList();
    return createCase(
        assigning.stream()
            .map(clause -> context.getTyping().resolveCall("=", clauseNumber, clause.number))
            .toList(),
        assigning.stream().map(clause -> clause.values.get(columnIndex)).toList(),
        defaultValue);
  }

  private static Expression createCase(
      List<Expression> conditions, List<Expression> results, Expression otherwise) {
    return conditions.isEmpty() ? otherwise : new Expression.Case(conditions, results, otherwise);
  }

  private List<Column> getTableColumns() {
    return target.columns().subList(0, table.layout().columns().size());
  }
}
