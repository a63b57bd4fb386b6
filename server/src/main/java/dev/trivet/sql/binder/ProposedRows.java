package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.WindowCall;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;

/** The rows of an INSERT with ON CONFLICT, which may conflict with stored rows and each other. */
final class ProposedRows {
  private static final Constant FIRST_RANK = Constant.ofLong(DataType.BIGINT, 1);

  private final BindContext context;
  private final Table table;
  private final Relation rows;
  private final PlanBuilder builder;

  /** {@code rows} have the columns of {@code table}, and the order in which they are inserted. */
  ProposedRows(BindContext context, Table table, Relation rows) {
    this.context = context;
    this.table = table;
    this.rows = rows;
    builder = new PlanBuilder(context.getPlans(), rows.plan());
  }

  PlanNode getPlan() {
    return builder.getPlan();
  }

  /** Returns the condition that a proposed row has the {@code key} of a row of {@code stored}. */
  Expression bindConflict(Constraint key, Relation stored) {
    return Expressions.combineConjuncts(
        table.findColumnIndexes(key).stream()
            .map(
                index -> {
                  Column proposed = rows.columns().get(index);
                  Column existing = stored.columns().get(index);
                  return key.nullsNotDistinct()
                      ? Conditions.isNotDistinct(proposed, existing)
                      : context.getTyping().resolveCall("=", proposed, existing);
                })
            .toList());
  }

  /** Extends the plan, and returns the condition that an earlier row has the same {@code key}. */
  Expression addRepetitionTest(Constraint key) {
    List<Column> columns = listColumns(key);
    builder.setPlan(
        Plans.rank(context.getPlans(), builder.getPlan(), "row_number", columns, rows.order()));
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(Conditions.compare(">", builder.getPlan().outputs().getLast(), FIRST_RANK));
    if (!key.nullsNotDistinct()) {
      columns.forEach(column -> conjuncts.add(Conditions.negate(Conditions.isNull(column))));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  /** Returns the rows that DO NOTHING inserts: those without a stored or earlier equal key. */
  Relation skipConflicts(List<Constraint> keys) {
    for (Constraint key : keys) {
      context.getPlans().countTable();
      context.addReadRelation(table.id());
      Relation stored = new RelationBinder(context).bindScan(table, table.layout());
      builder.addJoin(JoinType.ANTI, stored.plan(), bindConflict(key, stored));
    }
    List<Expression> repetitions = keys.stream().map(this::addRepetitionTest).toList();
    Column isInserted =
        builder.addColumn(Conditions.negate(Conditions.combineDisjuncts(repetitions)));
    if (keys.size() > 1) {
      // A row that only repeats skipped rows may have to be inserted, which would take another
      // pass.
      List<Expression> decisions = new ArrayList<>(List.of(isInserted));
      for (int index = 0; index < keys.size(); index++) {
        decisions.add(
            Expressions.combineConjuncts(
                List.of(repetitions.get(index), addGroupTest(keys.get(index), isInserted))));
      }
      TrivetException error =
          SqlException.unsupported(
              "ON CONFLICT DO NOTHING without a conflict target, for rows that conflict with each other in a chain of several keys,",
              0);
      builder.addFilter(
          new Expression.Case(
              List.of(Conditions.combineDisjuncts(decisions)),
              List.of(isInserted),
              ErrorCalls.createFailingPredicate(error)));
    } else {
      builder.addFilter(isInserted);
    }
    return Relation.of(builder.getPlan(), rows.columns(), rows.names());
  }

  /** Extends the plan, and returns whether any row with the same {@code key} has {@code flag}. */
  private Column addGroupTest(Constraint key, Column flag) {
    Column output = context.getPlans().allocate("bool_or", DataType.BOOLEAN);
    WindowCall call = new WindowCall(output, "bool_or", List.of(flag), null, Plans.DEFAULT_FRAME);
    builder.setPlan(
        new PlanNode.Window(builder.getPlan(), listColumns(key), List.of(), List.of(call)));
    return output;
  }

  private List<Column> listColumns(Constraint key) {
    return table.findColumnIndexes(key).stream().map(rows.columns()::get).toList();
  }
}
