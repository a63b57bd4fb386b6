package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Functions;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code regclass} and similar types that one statement has looked up by name. Each
 * is an OID, and becomes the object's name wherever its text is needed. A cast from an OID gives
 * the name at once, and is recorded with the function that parses it. Likewise a {@code "char"} is
 * a text, and becomes its code in a cast to an integer.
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

  private static final Set<String> EQUALITY_OPERATORS =
      Set.of("=", "<>", "!=", "is_not_distinct_from");

  /** These parse a literal as the other operand's type only if that is {@code "char"}. */
  private static final Set<String> CHAR_OPERATORS = Set.of("<", "<=", ">", ">=", "nullif");

  /** These return one of their arguments, which have a common type. */
  private static final Set<String> CHOICE_FUNCTIONS = Set.of("coalesce", "greatest", "least");

  private static final String CHAR_FUNCTION = "convert_from_char";

  private final BindContext context;
  private final Map<Expression, String> outputFunctions = new HashMap<>();

  /** By identity, because an equal constant may be a plain text. */
  private final IdentityHashMap<Expression, String> constantFunctions = new IdentityHashMap<>();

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

  /** Records that {@code name} is a cast of an OID to {@code typeName}, and returns it. */
  Expression recordName(String typeName, Expression name) {
    outputFunctions.put(name, typeName + "in");
    return name;
  }

  /** Records that {@code value} is the result of a cast to {@code "char"}, and returns it. */
  Expression recordChar(Expression value) {
    return recordFunction(value, CHAR_FUNCTION);
  }

  private Expression recordFunction(Expression value, String function) {
    if (value instanceof Expression.Constant) {
      constantFunctions.put(value, function);
    } else {
      outputFunctions.put(value, function);
    }
    return value;
  }

  /** Keeps the type of the {@code arguments} of a call that may have been folded. */
  void recordChoice(String function, List<Expression> arguments, Expression result) {
    if (result instanceof Expression.Constant constant
        && !constant.isNull()
        && hasRecords()
        && CHOICE_FUNCTIONS.contains(function)
        && CHAR_FUNCTION.equals(findCommonFunction(arguments))) {
      constantFunctions.put(result, CHAR_FUNCTION);
    }
  }

  /**
   * Parses the untyped literals among {@code alternatives}, such as the branches of a CASE, as the
   * type that all the others have, if that is one of this class.
   */
  List<Expression> convertLiterals(List<Expression> alternatives) {
    if (!hasRecords()) {
      return alternatives;
    }
    String function =
        findCommonFunction(
            alternatives.stream().filter(value -> !Typing.isUntyped(value)).toList());
    return function == null
        ? alternatives
        : alternatives.stream().map(value -> convertLiteral(value, function)).toList();
  }

  /** Applies {@link #convertLiterals} to each column of {@code rows}, which have equal sizes. */
  List<List<Expression>> convertRowLiterals(List<List<Expression>> rows) {
    return hasRecords()
        ? transposeRows(transposeRows(rows).stream().map(this::convertLiterals).toList())
        : rows;
  }

  private static List<List<Expression>> transposeRows(List<List<Expression>> rows) {
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(index -> rows.stream().map(row -> row.get(index)).toList())
        .toList();
  }

  /** Returns an untyped literal as a value that is recorded with {@code function}. */
  private Expression convertLiteral(Expression value, String function) {
    if (!(value instanceof Expression.Constant literal)
        || literal.isNull()
        || !Typing.isUntyped(literal)) {
      return value;
    }
    String text = String.valueOf(literal.bytesValue());
    if (function.equals(CHAR_FUNCTION)) {
      return context.getTyping().castToChar(literal);
    }
    if (function.endsWith("out")) {
      return text.matches("-|\\d{1,9}")
          ? Expression.Constant.ofLong(
              DataType.INTEGER, text.equals("-") ? 0 : Long.parseLong(text))
          : bindCall(function.replaceFirst("out$", "in"), literal);
    }
    if (function.equals("regclassin") || text.equals("-")) {
      // A lookup for each name of a long list would exceed the limit on tables.
      // A view does not depend on this relation, so it must stay readable without it.
      boolean requiresRelation = context.findCurrentView().isEmpty();
      String name =
          context
              .getSession()
              .getVirtualTables()
              .normalizeRelationName(text, requiresRelation)
              .orElse(text);
      return recordFunction(Expression.Constant.ofString(DataType.TEXT, name), function);
    }
    return recordFunction(convertToName(bindCall(function, literal)), function);
  }

  /** Records that each of {@code targets} has the values of the source at its index. */
  void recordCopies(List<? extends Expression> sources, List<? extends Expression> targets) {
    recordUnion(List.of(sources), targets);
  }

  /** Like {@link #recordCopies}, if a target has its values from any of {@code rows}. */
  void recordUnion(
      List<? extends List<? extends Expression>> rows, List<? extends Expression> targets) {
    for (int index = 0; hasRecords() && index < targets.size(); index++) {
      int columnIndex = index;
      String outputFunction =
          findCommonFunction(rows.stream().map(row -> row.get(columnIndex)).toList());
      if (outputFunction != null && isValidType(outputFunction, targets.get(index).type())) {
        outputFunctions.put(targets.get(index), outputFunction);
      }
    }
  }

  /** Returns {@code value} as the operand of a cast to {@code type}. */
  Expression convertOperand(Expression value, DataType type) {
    return type.isString() ? convertToName(value) : value;
  }

  /** Returns {@code value} as the operand of an explicit cast to {@code type}. */
  Expression convertExplicitOperand(Expression value, DataType type) {
    String function = value.type().isString() ? findFunction(value) : null;
    if (function == null) {
      return convertToNumber(convertOperand(value, type));
    }
    if (type.isString()) {
      // A cast to TEXT has no node, so the concatenation keeps its result apart from the operand.
      return Functions.resolve(
          "||", List.of(value, Expression.Constant.ofString(DataType.TEXT, "")));
    }
    if (function.equals(CHAR_FUNCTION)) {
      if (!type.equals(DataType.INTEGER)) {
        throw new TrivetException(SqlState.CANNOT_COERCE, "cannot cast type \"char\" to " + type);
      }
      return Functions.resolve(function, List.of(value));
    }
    return type.isInteger() ? convertToNumber(bindCall(function, value)) : value;
  }

  List<Expression> convertArguments(String function, List<Expression> arguments) {
    if (arguments.size() == 2 && EQUALITY_OPERATORS.contains(function)) {
      return List.of(
          convertComparedValue(arguments.getFirst(), arguments.getLast()),
          convertComparedValue(arguments.getLast(), arguments.getFirst()));
    }
    if (hasRecords()
        && (CHOICE_FUNCTIONS.contains(function)
            || (CHAR_OPERATORS.contains(function)
                && arguments.stream().map(this::findFunction).anyMatch(CHAR_FUNCTION::equals)))) {
      return convertLiterals(arguments);
    }
    return TEXT_FUNCTIONS.contains(function)
        ? arguments.stream().map(this::convertToName).toList()
        : arguments;
  }

  /**
   * If {@code other} is an object's name or a {@code "char"}, returns a literal or an identifier in
   * that spelling.
   */
  Expression convertComparedValue(Expression value, Expression other) {
    String function = other.type().isString() ? findFunction(other) : null;
    if (function == null) {
      return value;
    }
    Expression converted = convertLiteral(value, function);
    return function.equals(CHAR_FUNCTION) ? converted : convertToName(converted);
  }

  /**
   * Applies {@link #convertComparedValue} to the columns of a subquery that is compared with {@code
   * operand}. The lookup of a name is a join, so it must be a part of the subquery's plan.
   */
  Relation convertComparedRows(String operator, Relation rows, List<Expression> operand) {
    if (!hasRecords() || !EQUALITY_OPERATORS.contains(operator)) {
      return rows;
    }
    List<Expression> values =
        IntStream.range(0, operand.size())
            .mapToObj(index -> convertComparedValue(rows.columns().get(index), operand.get(index)))
            .toList();
    if (values.equals(List.<Expression>copyOf(rows.columns()))) {
      return rows;
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    List<Column> columns = builder.addDistinctColumns(values, rows.names());
    return Relation.of(builder.getPlan(), columns, rows.names());
  }

  /** Returns whether {@code value} is a cast of an OID to {@code regclass}. */
  boolean isRelationName(Expression value) {
    return "regclassin".equals(findFunction(value));
  }

  /** Returns {@code value} as a plain number if it is an object identifier. */
  Expression convertToNumber(Expression value) {
    return findOutputFunction(value) == null ? value : new Expression.Cast(value, DataType.BIGINT);
  }

  /** Returns {@code rows} as a client or a new table gets them. */
  Relation convertResults(Relation rows) {
    if (rows.columns().stream().allMatch(column -> findOutputFunction(column) == null)) {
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

  /** Returns {@code value} as its name if it is an object identifier. */
  Expression convertToName(Expression value) {
    String outputFunction = findOutputFunction(value);
    return outputFunction == null ? value : bindCall(outputFunction, value);
  }

  private Expression bindCall(String function, Expression argument) {
    return new CatalogFunctions(context).bindCall(function, List.of(argument)).orElseThrow();
  }

  private boolean hasRecords() {
    return !outputFunctions.isEmpty() || !constantFunctions.isEmpty();
  }

  private static boolean isValidType(String function, DataType type) {
    return function.endsWith("out") ? type.isInteger() : type.isString();
  }

  private @Nullable String findOutputFunction(Expression value) {
    return value.type().isInteger() ? findFunction(value) : null;
  }

  private @Nullable String findFunction(Expression value) {
    if (!hasRecords()) {
      return null;
    }
    String recorded = constantFunctions.getOrDefault(value, outputFunctions.get(value));
    if (recorded != null) {
      return recorded;
    }
    String common =
        findCommonFunction(
            switch (value) {
              case Expression.Coalesce coalesce -> coalesce.arguments();
              case Expression.Case choice ->
                  Plans.concatenate(choice.results(), List.of(choice.otherwise()));
              case Expression.Call call when CHOICE_FUNCTIONS.contains(call.function()) ->
                  call.arguments();
              default -> List.of();
            });
    return common != null && isValidType(common, value.type()) ? common : null;
  }

  /**
   * An INTEGER constant takes the type of an object identifier. A column of numbers may be an
   * {@code oid}, which does not.
   */
  private @Nullable String findCommonFunction(List<? extends Expression> alternatives) {
    List<@Nullable String> functions =
        alternatives.stream()
            .filter(
                value ->
                    constantFunctions.containsKey(value)
                        || !(value instanceof Expression.Constant constant
                            && (constant.isNull() || constant.type().equals(DataType.INTEGER))))
            .<@Nullable String>map(this::findFunction)
            .distinct()
            .toList();
    return functions.size() == 1 ? functions.getFirst() : null;
  }
}
