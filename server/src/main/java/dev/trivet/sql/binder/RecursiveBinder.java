package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.QueryBody.SetOperation;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.RecursiveTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a CTE that reads itself, as a {@link RecursiveTable}. */
record RecursiveBinder(BindContext context, Query.CommonTable table) {
  Relation bindTable(Scope outer) {
    Query query = table.query();
    refuseClause("ORDER BY", !query.order().isEmpty());
    refuseClause("OFFSET", query.offset() != null);
    refuseClause("LIMIT", query.limit() != null);
    // The statement's plan does not show which tables the iterations read.
    context.getSession().markUnversionedRead();
    QueryBinder queries = new QueryBinder(context);
    Scope scope = queries.bindCommonTables(query.commonTables(), outer);
    SetOperation union = (SetOperation) query.body();
    Relation anchor = queries.bindQuery(Query.of(getAnchor(union)), scope);
    List<DataType> types = deriveTypes(anchor);
    List<String> names =
        OutputNames.applyAliases(
            anchor.names(), table.columnNames(), table.name(), table.position());

    PlanContext plans = context.getPlans();
    long tableId = plans.beginRecursiveTable();
    Relation previousRows = Relation.of(plans.share(createScan(tableId, names, types)));
    context.getObjectIdentifiers().recordCopies(anchor.columns(), previousRows.columns());
    Relation step =
        queries.bindQuery(
            Query.of(union.operands().getLast()), scope.addCommonTable(table.name(), previousRows));
    checkTypes(union, previousRows, step);
    plans.finishRecursiveTable(
        new RecursiveTable(
            tableId, table.name(), castRows(anchor, types), castRows(step, types), !union.all()),
        table.position());
    Relation rows = Relation.of(createScan(tableId, names, types));
    context.getObjectIdentifiers().recordCopies(anchor.columns(), rows.columns());
    return rows;
  }

  private void refuseClause(String clause, boolean isPresent) {
    if (isPresent) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          clause + " in a recursive query is not implemented",
          table.position());
    }
  }

  private static QueryBody getAnchor(SetOperation union) {
    List<QueryBody> operands = union.operands().subList(0, union.operands().size() - 1);
    return operands.size() == 1
        ? operands.getFirst()
        : new SetOperation(union.operator(), union.all(), operands, union.position());
  }

  private PlanNode createScan(long tableId, List<String> names, List<DataType> types) {
    List<Column> outputs =
        IntStream.range(0, types.size())
            .mapToObj(index -> context.getPlans().allocate(names.get(index), types.get(index)))
            .toList();
    List<PlanNode.ScanColumn> columns = new ArrayList<>();
    outputs.forEach(
        column -> columns.add(new PlanNode.ScanColumn(column, columns.size(), Domain.ANY)));
    return new PlanNode.Scan(tableId, table.name(), columns, Constant.TRUE, List.of(), outputs);
  }

  /** The union must have the types of the non-recursive term, with which {@code step} was bound. */
  private void checkTypes(SetOperation union, Relation previousRows, Relation step) {
    List<DataType> commonTypes =
        SetOperationBinder.findColumnTypes(union, List.of(previousRows, step));
    List<DataType> stepTypes = deriveTypes(step);
    for (int index = 0; index < commonTypes.size(); index++) {
      DataType type = previousRows.columns().get(index).type();
      DataType overall =
          stepTypes.get(index).equals(type) ? type : commonTypes.get(index).withoutModifiers();
      if (!overall.equals(type)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(table.name(), index + 1, type, overall),
            table.position());
      }
    }
  }

  private List<DataType> deriveTypes(Relation rows) {
    return DeclaredTypes.deriveTypes(rows.plan(), rows.columns(), context.getTyping());
  }

  private PlanNode castRows(Relation rows, List<DataType> types) {
    Relation converted = new SetOperationBinder(context).castColumns(rows, types);
    return Plans.select(converted.plan(), converted.columns());
  }
}
