package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.Casts;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SetOperation;
import dev.trivet.sql.ast.QueryBody.SetOperator;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds UNION, INTERSECT and EXCEPT. */
final class SetOperationBinder {
  private final BindContext context;

  SetOperationBinder(BindContext context) {
    this.context = context;
  }

  Relation bind(SetOperation operation, Scope scope) {
    QueryBinder queries = new QueryBinder(context);
    List<Relation> operands =
        convertLiterals(
            operation.operands().stream()
                .map(body -> queries.bindQuery(Query.of(body), scope))
                .toList());
    List<Relation> prefix = new ArrayList<>();
    Set<List<DataType>> seenTypes = new HashSet<>();
    for (Relation operand : operands) {
      if (seenTypes.add(findColumnTypes(operation, List.of(operand)))
          && prefix.size() > 1
          && convertsValues(operation, prefix, operand)) {
        prefix = new ArrayList<>(List.of(combineOperands(operation, prefix)));
      }
      prefix.add(operand);
    }
    Relation rows = combineOperands(operation, prefix);
    context
        .getObjectIdentifiers()
        .recordUnion(
            operands.stream()
                .map(
                    operand ->
                        IntStream.range(0, rows.columns().size())
                            .mapToObj(operand::getValue)
                            .toList())
                .toList(),
            rows.columns());
    return rows;
  }

  /** See {@link ObjectIdentifiers#convertLiterals}. */
  private List<Relation> convertLiterals(List<Relation> operands) {
    int columnCount = operands.getFirst().columns().size();
    if (columnCount == 0
        || operands.stream().anyMatch(operand -> operand.columns().size() != columnCount)) {
      return operands;
    }
    List<List<Expression>> rows =
        context
            .getObjectIdentifiers()
            .convertRowLiterals(
                operands.stream()
                    .map(
                        operand ->
                            IntStream.range(0, columnCount).mapToObj(operand::getValue).toList())
                    .toList());
    return IntStream.range(0, operands.size())
        .mapToObj(index -> operands.get(index).withLiteralValues(rows.get(index)))
        .toList();
  }

  /**
   * PostgreSQL resolves a chain from the left, so {@code prefix} takes its own common types before
   * those of {@code next}: of 0.1, a REAL and a DOUBLE PRECISION, 0.1 is first rounded to REAL.
   */
  private static boolean convertsValues(
      SetOperation operation, List<Relation> prefix, Relation next) {
    List<DataType> sources = findColumnTypes(operation, prefix);
    List<DataType> targets = findColumnTypes(operation, Plans.concatenate(prefix, List.of(next)));
    return IntStream.range(0, sources.size())
        .filter(index -> !(sources.get(index).isString() && targets.get(index).isString()))
        .anyMatch(index -> sources.get(index).kind() != targets.get(index).kind());
  }

  private Relation combineOperands(SetOperation operation, List<Relation> operands) {
    List<DataType> types = new ArrayList<>(findColumnTypes(operation, operands));
    if (operation.operator() != SetOperator.UNION) {
      dropUnsharedModifiers(types, operands);
    }
    List<Relation> converted =
        operands.stream().map(operand -> castColumns(operand, types)).toList();
    if (operation.operator() == SetOperator.UNION
        && operation.all()
        && operands.stream().anyMatch(operand -> !operand.order().isEmpty())) {
      return OrderedUnion.concatenateRows(context.getPlans(), converted);
    }
    List<PlanNode> plans =
        converted.stream().map(operand -> Plans.select(operand.plan(), operand.columns())).toList();
    List<String> names = operands.getFirst().names();
    if (operation.operator() == SetOperator.UNION) {
      List<Column> columns = context.getPlans().allocateLike(plans.getFirst().outputs());
      PlanNode union = new PlanNode.Union(plans, columns);
      return Relation.of(operation.all() ? union : Plans.distinct(union, columns), columns, names);
    }
    JoinType type = operation.operator() == SetOperator.INTERSECT ? JoinType.SEMI : JoinType.ANTI;
    List<Column> columns = plans.getFirst().outputs();
    PlanNode result =
        operation.all() ? plans.getFirst() : Plans.distinct(plans.getFirst(), columns);
    for (PlanNode right : plans.subList(1, plans.size())) {
      result = Plans.select(result, columns);
      result =
          operation.all()
              ? joinEqualRows(type, numberDuplicates(result), numberDuplicates(right))
              : joinEqualRows(type, result, right);
    }
    return Relation.of(result, columns, names);
  }

  /** INTERSECT and EXCEPT return the first operand's columns, whose modifiers all must declare. */
  private void dropUnsharedModifiers(List<DataType> types, List<Relation> operands) {
    List<List<DataType>> declared =
        operands.stream()
            .map(
                operand ->
                    DeclaredTypes.deriveTypes(
                        operand.plan(), operand.columns(), context.getTyping()))
            .toList();
    for (List<DataType> other : declared) {
      for (int index = 0; index < types.size(); index++) {
        DataType type = types.get(index);
        if (declared.getFirst().get(index).equals(type) && !other.get(index).equals(type)) {
          types.set(index, type.withoutModifiers());
        }
      }
    }
  }

  static List<DataType> findColumnTypes(SetOperation operation, List<Relation> operands) {
    int columnCount = operands.getFirst().columns().size();
    String name = operation.operator().name();
    if (operands.stream().anyMatch(operand -> operand.columns().size() != columnCount)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each " + name + " query must have the same number of columns",
          operation.position());
    }
    return IntStream.range(0, columnCount)
        .mapToObj(index -> operands.stream().map(operand -> operand.getValue(index)).toList())
        .map(values -> Casts.findCommonType(name, values))
        .toList();
  }

  Relation castColumns(Relation operand, List<DataType> types) {
    List<Expression> values = new ArrayList<>();
    for (DataType type : types) {
      values.add(context.getTyping().castImplicitly(operand.getValue(values.size()), type));
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), operand.plan());
    List<Column> columns = builder.addDistinctColumns(values, operand.names());
    return new Relation(
        builder.getPlan(),
        columns,
        operand.names(),
        operand.order(),
        operand.resultOrder(),
        Map.of());
  }

  /** With ALL, the n-th copy of a row on the left matches the n-th copy on the right. */
  private PlanNode numberDuplicates(PlanNode plan) {
    return Plans.rank(context.getPlans(), plan, "row_number", plan.outputs(), List.of());
  }

  private static PlanNode joinEqualRows(JoinType type, PlanNode left, PlanNode right) {
    List<Expression> equalities = Conditions.areNotDistinct(left.outputs(), right.outputs());
    return Plans.join(type, left, right, Expressions.combineConjuncts(equalities));
  }
}
