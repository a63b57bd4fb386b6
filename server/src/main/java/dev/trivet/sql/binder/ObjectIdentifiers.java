package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code regclass} and similar types that one statement has looked up by name. Each
 * is an OID, and becomes the object's name wherever its text is needed.
 */
final class ObjectIdentifiers {
  /** By the function that looks up an OID, the one that returns its name. */
  private static final Map<String, String> OUTPUT_FUNCTIONS =
      Map.of(
          "regclassin", "regclassout",
          "to_regclass", "regclassout",
          "regtypein", "regtypeout",
          "to_regtype", "regtypeout",
          "regnamespacein", "regnamespaceout",
          "to_regnamespace", "regnamespaceout");

  /** These take the text of an argument of any type. */
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of("||", "concat", "concat_ws", "format", "quote_literal", "quote_nullable");

  private final BindContext context;
  private final Map<Expression, String> outputFunctions = new HashMap<>();

  ObjectIdentifiers(BindContext context) {
    this.context = context;
  }

  /**
   * Records that {@code result} is a call of the catalog's function {@code name}, and returns it.
   */
  Expression recordCall(String name, Expression result) {
    String outputFunction = OUTPUT_FUNCTIONS.get(name);
    if (outputFunction != null) {
      outputFunctions.put(result, outputFunction);
    }
    return result;
  }

  /** Records that each of {@code targets} has the values of the source at its index. */
  void recordCopies(List<? extends Expression> sources, List<? extends Expression> targets) {
    recordUnion(List.of(sources), targets);
  }

  /** Like {@link #recordCopies}, if a target has its values from any of {@code rows}. */
  void recordUnion(
      List<? extends List<? extends Expression>> rows, List<? extends Expression> targets) {
    for (int index = 0; !outputFunctions.isEmpty() && index < targets.size(); index++) {
      int columnIndex = index;
      String outputFunction =
          findCommonFunction(rows.stream().map(row -> row.get(columnIndex)).toList());
      if (outputFunction != null && targets.get(index).type().isInteger()) {
        outputFunctions.put(targets.get(index), outputFunction);
      }
    }
  }

  /** Returns {@code value} as the operand of a cast to {@code type}. */
  Expression convertOperand(Expression value, DataType type) {
    return type.isString() ? convertToName(value) : value;
  }

  List<Expression> convertArguments(String function, List<Expression> arguments) {
    return TEXT_FUNCTIONS.contains(function)
        ? arguments.stream().map(this::convertToName).toList()
        : arguments;
  }

  /** Returns {@code value} as a plain number if it is an object identifier. */
  Expression convertToNumber(Expression value) {
    return findOutputFunction(value) == null ? value : new Expression.Cast(value, DataType.BIGINT);
  }

  /** Returns {@code rows} as a client or a new table gets them. */
  Relation convertResults(Relation rows) {
    if (rows.columns().stream().noneMatch(outputFunctions::containsKey)) {
      return rows;
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    List<Column> columns =
        builder.addDistinctColumns(
            rows.columns().stream().map(this::convertToName).toList(), rows.names());
    return new Relation(
        builder.getPlan(),
        columns,
        rows.names(),
        rows.order(),
        rows.resultOrder(),
        rows.untypedValues());
  }

  private Expression convertToName(Expression value) {
    String outputFunction = findOutputFunction(value);
    return outputFunction == null
        ? value
        : new CatalogFunctions(context).bindCall(outputFunction, List.of(value)).orElseThrow();
  }

  private @Nullable String findOutputFunction(Expression value) {
    if (outputFunctions.isEmpty() || !value.type().isInteger()) {
      return null;
    }
    String recorded = outputFunctions.get(value);
    if (recorded != null) {
      return recorded;
    }
    return findCommonFunction(
        switch (value) {
          case Expression.Coalesce coalesce -> coalesce.arguments();
          case Expression.Case choice ->
              Plans.concatenate(choice.results(), List.of(choice.otherwise()));
          case Expression.Call call when Set.of("greatest", "least").contains(call.function()) ->
              call.arguments();
          default -> List.of();
        });
  }

  /** The common type of an object identifier and a column of numbers is a number. */
  private @Nullable String findCommonFunction(List<? extends Expression> alternatives) {
    List<@Nullable String> functions =
        alternatives.stream()
            .filter(value -> !(value instanceof Expression.Constant constant && constant.isNull()))
            .<@Nullable String>map(this::findOutputFunction)
            .distinct()
            .toList();
    return functions.size() == 1 ? functions.getFirst() : null;
  }
}
