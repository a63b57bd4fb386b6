package dev.trivet.sql.binder;

import static dev.trivet.sql.planner.Conditions.combineDisjuncts;
import static dev.trivet.sql.planner.Conditions.negate;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.Subquery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds operators and predicates. A scalar operand is treated as a row of one field. */
final class ComparisonBinder {
  static final Map<String, String> NEGATED_OPERATORS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");

  private final BindContext context;
  private final Typing typing;
  private final ExpressionBinder expressions;

  ComparisonBinder(BindContext context, ExpressionBinder expressions) {
    this.context = context;
    this.typing = context.getTyping();
    this.expressions = expressions;
  }

  /**
   * Returns whether this compares a {@code regproc} column of {@code pg_type} with 0. Such a column
   * holds the function's name here, and the name of the OID 0 is "-".
   */
  private boolean isMissingFunctionTest(SqlExpression.Operation operation) {
    return context.isCatalogRead()
        && List.of("=", "<>", "!=").contains(operation.operator())
        && operation.operands().getLast() instanceof SqlExpression.Literal literal
        && literal.kind() == SqlExpression.LiteralKind.NUMBER
        && literal.text().equals("0")
        && operation.operands().getFirst() instanceof SqlExpression.ColumnName name
        && isFunctionColumn(expressions.getScope().resolveColumn(name));
  }

  private static boolean isFunctionColumn(Column column) {
    return column.type().isString()
        && List.of("typinput", "typoutput", "typreceive", "typsend").contains(column.name());
  }

  Expression bindOperation(SqlExpression.Operation operation) {
    String operator = operation.operator();
    SqlExpression first = operation.operands().getFirst();
    SqlExpression last = operation.operands().getLast();
    if (operator.equals("not")) {
      return negate(expressions.bindBoolean(first, "NOT"));
    }
    if (operator.equals(SqlExpression.Operation.INFIX_NOT)) {
      if (expressions.hasSeveralGroupingSets() && first instanceof SqlExpression.Between between) {
        return bindBetween(between, true);
      }
      if (expressions.hasSeveralGroupingSets() && first instanceof SqlExpression.InValues in) {
        return bindExpandedIn(in, true);
      }
      Expression test = expressions.bindBoolean(first, "NOT");
      context.getWrittenForms().recordGenerated(test);
      if (test instanceof Expression.And || test instanceof Expression.Or) {
        Expressions.getChildren(test).forEach(context.getWrittenForms()::recordGenerated);
      }
      return negate(test);
    }
    if (isMissingFunctionTest(operation)) {
      return typing.resolveCall(
          operator, expressions.bind(first), Constant.ofString(DataType.TEXT, "-"));
    }
    if (!(first instanceof SqlExpression.Row) || operation.operands().size() != 2) {
      return expressions.resolveOperator(operator, expressions.bindAll(operation.operands()));
    }
    return last instanceof SqlExpression.Subquery subquery
        ? compareWithSubquery(
            Subquery.Kind.SCALAR,
            subquery,
            first,
            operator,
            (left, right) -> compareRows(operator, left, right))
        : compareRows(operator, bindRow(first), bindRow(last));
  }

  Expression bindTest(SqlExpression.IsTest test) {
    Function<Expression, Expression> applySign = result -> test.negated() ? negate(result) : result;
    if (test.value().equals("NULL")) {
      // A row IS NULL if all its fields are, and IS NOT NULL if none is.
      List<SqlExpression> fields =
          test.operand() instanceof SqlExpression.Row row ? row.fields() : List.of(test.operand());
      return Expressions.combineConjuncts(
          fields.stream()
              .map(expressions::bind)
              .map(field -> Conditions.isNull(typing.resolveUntyped(field)))
              .map(applySign)
              .toList());
    }
    Expression operand = expressions.bindBoolean(test.operand(), "IS " + test.value());
    return applySign.apply(
        switch (test.value()) {
          case "TRUE" -> Conditions.isNotDistinct(operand, Constant.TRUE);
          case "FALSE" -> Conditions.isNotDistinct(operand, Constant.FALSE);
          default -> Conditions.isNull(operand);
        });
  }

  /** As in PostgreSQL, each comparison evaluates a volatile operand again. */
  Expression bindBetween(SqlExpression.Between between, boolean negated) {
    String lowerOperator = negated ? "<" : ">=";
    String upperOperator = negated ? ">" : "<=";
    Function<SqlExpression, Expression> bindField =
        field -> Expressions.checkSize(expressions.bind(field));
    List<Expression> operand = bindRow(between.operand(), bindField);
    List<Expression> low = bindRow(between.low(), bindField);
    // This comparison may give a parameter its type, which the upper bound then sees.
    Expression lowerTest = compareBound(lowerOperator, operand, low);
    List<Expression> high = bindRow(between.high(), bindField);
    Expression ascending =
        combineTests(!negated, List.of(lowerTest, compareBound(upperOperator, operand, high)));
    if (!between.symmetric()) {
      return ascending;
    }
    Expression descending =
        combineTests(
            !negated,
            List.of(
                compareBound(lowerOperator, operand, high),
                compareBound(upperOperator, operand, low)));
    return combineTests(negated, List.of(ascending, descending));
  }

  private static Expression combineTests(boolean isConjunction, List<Expression> tests) {
    return isConjunction && tests.size() > 1
        ? new Expression.And(List.copyOf(tests))
        : combineDisjuncts(tests);
  }

  /**
   * Binds IN or NOT IN to PostgreSQL's tree, in which grouping keys are matched: two or more
   * constants form a list, and each other value has its own comparison.
   */
  private Expression bindExpandedIn(SqlExpression.InValues in, boolean negated) {
    String operator = negated ? "<>" : "=";
    List<Expression> operand = bindRow(in.operand());
    if (in.operand() instanceof SqlExpression.Row) {
      return combineTests(
          negated,
          in.values().stream()
              .map(value -> compareRows(operator, operand, bindRow(value)))
              .toList());
    }
    List<Expression> values = new ArrayList<>();
    Predicate<Expression> isConstant = bindListValues(in, values);
    List<Expression> constants = values.stream().filter(isConstant).toList();
    List<Expression> tests = new ArrayList<>();
    if (constants.size() > 1) {
      Expression listTest = resolveIn(operand.getFirst(), constants, isConstant);
      tests.add(negated ? negate(listTest) : listTest);
      values.removeIf(isConstant);
    }
    values.forEach(value -> tests.add(compareBound(operator, operand, List.of(value))));
    return combineTests(negated, tests);
  }

  Expression bindIn(SqlExpression.InValues in) {
    if (in.operand() instanceof SqlExpression.Row || expressions.hasSeveralGroupingSets()) {
      return bindExpandedIn(in, false);
    }
    Expression operand = expressions.bindRepeated(in.operand());
    List<Expression> values = new ArrayList<>();
    Predicate<Expression> isConstant = bindListValues(in, values);
    return resolveIn(operand, values, isConstant);
  }

  /**
   * Adds the list's values to {@code values}. The result accepts those that PostgreSQL treats as
   * constants, because they read no column of this block.
   */
  private Predicate<Expression> bindListValues(SqlExpression.InValues in, List<Expression> values) {
    Namespace namespace = expressions.getScope().namespace();
    Set<Expression> variables = new HashSet<>();
    for (SqlExpression syntax : in.values()) {
      int firstReferenceIndex = context.getReferenceCount();
      values.add(expressions.bind(syntax));
      if (context.getReferencesFrom(firstReferenceIndex).stream()
          .anyMatch(column -> namespace.findName(column).isPresent())) {
        variables.add(values.getLast());
      }
    }
    return value -> !variables.contains(value);
  }

  /** As in PostgreSQL, two or more constants give a parameter its type before any column does. */
  private Expression resolveIn(
      Expression operand, List<Expression> values, Predicate<Expression> isConstant) {
    if (Typing.isUntyped(operand) && !(operand instanceof Constant)) {
      List<Expression> constants =
          values.stream().filter(value -> Expressions.findColumns(value).isEmpty()).toList();
      if (constants.size() > 1) {
        typing.resolveIn(operand, constants, isConstant);
        return typing.resolveIn(
            context.getParameters().applyInferredType(operand), values, isConstant);
      }
    }
    return typing.resolveIn(operand, values, isConstant);
  }

  /** ALL is true exactly if the opposite comparison holds for no row, so it is NOT ANY. */
  Expression bindQuantified(SqlExpression.Quantified quantified) {
    String opposite = quantified.all() ? NEGATED_OPERATORS.get(quantified.operator()) : null;
    String operator = opposite == null ? quantified.operator() : opposite;
    RowComparator comparator =
        (left, right) -> {
          Expression result = typing.castToBoolean(compareRows(operator, left, right), "ANY/ALL");
          return quantified.all() && opposite == null ? negate(result) : result;
        };
    if (quantified.source() instanceof SqlExpression.Subquery subquery) {
      Expression test =
          compareWithSubquery(
              Subquery.Kind.ANY, subquery, quantified.operand(), operator, comparator);
      return quantified.all() ? negate(test) : test;
    }
    List<Expression> operand = bindRow(quantified.operand());
    DataType comparedType = operand.size() == 1 ? operand.getFirst().type() : DataType.UNKNOWN;
    if (comparedType.isArray()) {
      throw SqlException.unsupported("ANY or ALL of an array of arrays", quantified.position());
    }
    return switch (new ArrayBinder(context, expressions)
        .bindOperand(quantified.source(), comparedType, ConstantFolder::fold)) {
      case ArrayBinder.ComputedArray(Expression array) ->
          compareWithArray(quantified, operand, new CatalogArrays(context).convertVector(array));
      case ArrayBinder.ListedArray array -> {
        List<Expression> elements = array.getComparedValues();
        Supplier<Expression> resolver =
            () ->
                operator.equals("=") && operand.size() == 1 && !elements.isEmpty()
                    ? typing.resolveEqualsAny(operand.getFirst(), elements)
                    : combineDisjuncts(
                        elements.stream()
                            .map(element -> comparator.compare(operand, List.of(element)))
                            .toList());
        // The elements of a string parameter are parsed in the time zone of the execution.
        Expression any =
            quantified.source() instanceof SqlExpression.Parameter
                ? Casts.parseLiteralsIn(context.getSession().getTimeZone(), resolver::get)
                : resolver.get();
        yield quantified.all() ? negate(any) : any;
      }
    };
  }

  private Expression compareWithArray(
      SqlExpression.Quantified quantified, List<Expression> operand, Expression array) {
    if (operand.size() != 1) {
      throw SqlException.unsupported("ANY or ALL of an array of rows", quantified.position());
    }
    if (!array.type().isArray()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "op ANY/ALL (array) requires array on right side",
          quantified.position());
    }
    return typing.resolveQuantified(
        quantified.operator(), quantified.all(), operand.getFirst(), array);
  }

  private Expression compareWithSubquery(
      Subquery.Kind kind,
      SqlExpression.Subquery subquery,
      SqlExpression operandSyntax,
      String operator,
      RowComparator comparator) {
    // As in PostgreSQL, the subquery decides a shared parameter's type.
    Relation rows = expressions.bindSubquery(subquery.query());
    List<Expression> operand = bindRow(operandSyntax);
    if (rows.columns().size() != operand.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "subquery has too "
              + (rows.columns().size() > operand.size() ? "many" : "few")
              + " columns",
          subquery.position());
    }
    Relation compared = context.getObjectIdentifiers().convertComparedRows(operator, rows, operand);
    Expression comparison = comparator.compare(operand, List.copyOf(compared.columns()));
    return context.getPlans().addSubquery(new Subquery(kind, compared.plan(), comparison));
  }

  private List<Expression> bindRow(SqlExpression operand) {
    return bindRow(operand, expressions::bindRepeated);
  }

  private static List<Expression> bindRow(
      SqlExpression operand, Function<SqlExpression, Expression> bindField) {
    List<SqlExpression> fields =
        operand instanceof SqlExpression.Row row ? row.fields() : List.of(operand);
    return fields.stream().map(bindField).toList();
  }

  /** As in PostgreSQL, a parameter takes its type from the first comparison of BETWEEN. */
  private Expression compareBound(
      String operator, List<Expression> operand, List<Expression> bound) {
    UnaryOperator<Expression> typer = context.getParameters()::applyInferredType;
    if (operand.size() == 1 && bound.size() == 1) {
      return expressions.resolveComparison(
          operator, typer.apply(operand.getFirst()), typer.apply(bound.getFirst()));
    }
    return compareRows(
        operator, operand.stream().map(typer).toList(), bound.stream().map(typer).toList());
  }

  private Expression compareRows(String operator, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size()) {
      throw new TrivetException(
          SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.size() == 1) {
      return typing.resolveCall(operator, left.getFirst(), right.getFirst());
    }
    return switch (operator) {
      case "=", "is_not_distinct_from" ->
          Expressions.combineConjuncts(matchFields(operator, left, right));
      case "<>" -> combineDisjuncts(matchFields(operator, left, right));
      case "<", "<=", ">", ">=" -> compareLexicographically(operator, left, right);
      default -> throw SqlException.unsupported("operator " + operator + " on rows", 0);
    };
  }

  /** The first pair of fields that is not equal decides, and gives NULL if it has a NULL. */
  private Expression compareLexicographically(
      String operator, List<Expression> left, List<Expression> right) {
    List<Expression> undecided = new ArrayList<>(compareFields("=", left, right));
    List<Expression> results = new ArrayList<>(compareFields(operator, left, right));
    undecided.removeLast();
    Expression last = results.removeLast();
    List<Expression> decided =
        undecided.stream()
            .map(equal -> negate(Conditions.isNotDistinct(equal, Constant.TRUE)))
            .toList();
    return new Expression.Case(decided, results, last);
  }

  private List<Expression> compareFields(
      String operator, List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> typing.resolveCall(operator, left.get(index), right.get(index)))
        .toList();
  }

  /** Like {@link #compareFields}, but each comparison can be a grouping key. */
  private List<Expression> matchFields(
      String operator, List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(
            index -> expressions.resolveComparison(operator, left.get(index), right.get(index)))
        .toList();
  }

  private interface RowComparator {
    Expression compare(List<Expression> left, List<Expression> right);
  }
}
