package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. Subqueries and aggregate calls become placeholders. */
final class ExpressionBinder {
  private static final Set<SqlState> MISSING_FEATURE_STATES =
      Set.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.UNDEFINED_OBJECT,
          SqlState.AMBIGUOUS_FUNCTION,
          SqlState.DATATYPE_MISMATCH);

  private final BindContext context;
  private final Typing typing;
  private final Scope scope;
  private final String clause;
  private final @Nullable ParameterizedKeys parameterizedKeys;

  /** {@code clause} names the clause in error messages. */
  ExpressionBinder(BindContext context, Scope scope, String clause) {
    this(context, scope, clause, null);
  }

  /** {@code parameterizedKeys} is null unless the block has several grouping sets. */
  ExpressionBinder(
      BindContext context,
      Scope scope,
      String clause,
      @Nullable ParameterizedKeys parameterizedKeys) {
    this.parameterizedKeys = parameterizedKeys;
    this.context = context;
    this.typing = context.getTyping();
    this.scope = scope;
    this.clause = clause;
  }

  Scope getScope() {
    return scope;
  }

  String getClause() {
    return clause;
  }

  Expression bind(SqlExpression syntax) {
    try {
      int firstAccessIndex = context.getSettingAccesses().getCount();
      Expression bound =
          context.bindNested(
              syntax.position(), () -> locateErrors(syntax, () -> bindNodeOrKey(syntax)));
      context.getSettingAccesses().addTerm(bound, this, firstAccessIndex);
      if (scope.calls() != null) {
        context.getWrittenForms().recordWritten(bound);
      }
      // Each use of a view binds its text again, so the statement's length is no bound.
      return HeapAccount.chargeObject(bound, Expressions.BYTES_PER_TERM);
    } catch (SqlException error) {
      if (scope.unreachable() && MISSING_FEATURE_STATES.contains(error.getSqlState())) {
        return Constant.ofNull(DataType.UNKNOWN);
      }
      throw error;
    }
  }

  List<Expression> bindAll(List<SqlExpression> list) {
    return list.stream().map(this::bind).toList();
  }

  Expression bindCondition(SqlExpression syntax) {
    return bindBoolean(syntax, clause);
  }

  Expression bindBoolean(SqlExpression syntax, String construct) {
    return locateErrors(syntax, () -> typing.castToBoolean(bind(syntax), construct));
  }

  /**
   * Binds all values of a row before it converts any, so that one target's type is not imposed on a
   * parameter that another target also takes. {@code bindDefault} takes an index in {@code row}.
   */
  List<Expression> bindForAssignment(
      List<SqlExpression> row, List<Column> targets, IntFunction<Expression> bindDefault) {
    List<Expression> values = new ArrayList<>(row.size());
    for (SqlExpression syntax : row) {
      values.add(
          syntax instanceof SqlExpression.DefaultValue
              ? bindDefault.apply(values.size())
              : bind(syntax));
    }
    for (int index = 0; index < row.size(); index++) {
      Expression value = values.get(index);
      Column target = targets.get(index);
      values.set(
          index,
          locateErrors(
              row.get(index), () -> typing.castForAssignment(value, target.type(), target.name())));
    }
    return values;
  }

  /** Binds an operand that the caller will use more than once, but that has only one value. */
  Expression bindRepeated(SqlExpression syntax) {
    return isolateIfVolatile(Expressions.checkSize(bind(syntax)));
  }

  Expression isolateIfVolatile(Expression value) {
    return ExpressionProperties.isVolatile(value) ? context.getPlans().isolateValue(value) : value;
  }

  /**
   * An inequality rounds a constant to its other operand's type, which would make {@code n > 1.5}
   * and {@code n > 1.7} one grouping key. In a block with several sets, a cast prevents that.
   */
  Expression resolveOperator(String operator, List<Expression> operands) {
    if (!hasSeveralGroupingSets()
        || !List.of("<", "<=", ">", ">=").contains(operator)
        || operands.stream().allMatch(Constant.class::isInstance)) {
      return typing.resolveCall(operator, operands);
    }
    List<DataType.Kind> roundedKinds =
        List.of(DataType.Kind.DECIMAL, DataType.Kind.NUMERIC, DataType.Kind.TIMESTAMP);
    return typing.resolveCall(
        operator,
        operands.stream()
            .map(
                operand ->
                    operand instanceof Constant && roundedKinds.contains(operand.type().kind())
                        ? new Expression.Cast(operand, operand.type())
                        : operand)
            .toList());
  }

  boolean hasSeveralGroupingSets() {
    return parameterizedKeys != null;
  }

  /**
   * Resolves one of the comparisons that BETWEEN, IN and the equality of rows consist of. Each can
   * be a grouping key.
   */
  Expression resolveComparison(String operator, Expression left, Expression right) {
    Expression comparison = resolveOperator(operator, List.of(left, right));
    return parameterizedKeys == null
        ? comparison
        : parameterizedKeys.matchComparison(comparison, left, right);
  }

  Expression resolveUntyped(Expression expression) {
    return typing.resolveUntyped(expression);
  }

  Relation bindSubquery(Query query) {
    context.getPlans().countTable();
    return new QueryBinder(context).bindQuery(query, scope);
  }

  /** Returns the value of an expression that the plan needs as a constant. */
  Constant evaluate(Expression bound, int position) {
    Expression expression = Parameters.replaceWithNulls(bound);
    if (!Expressions.findColumns(expression).isEmpty()) {
      throw SqlException.unsupported("a column or a subquery in " + clause, position);
    }
    return expression instanceof Constant constant ? constant : ConstantFolder.evaluate(expression);
  }

  private Expression bindNodeOrKey(SqlExpression syntax) {
    return parameterizedKeys == null
        ? bindNode(syntax)
        : parameterizedKeys.bindNode(syntax, () -> bindNode(syntax));
  }

  private Expression bindNode(SqlExpression syntax) {
    return switch (syntax) {
      case SqlExpression.Literal literal -> bindLiteral(literal);
      case SqlExpression.ColumnName column -> context.addReference(scope.resolveColumn(column));
      case SqlExpression.Parameter(int number, int position) ->
          scope.functionArguments().isEmpty()
              ? context.getParameters().bindParameter(number, position)
              : scope.functionArguments().get(number - 1);
      case SqlExpression.Operation operation -> createComparisons().bindOperation(operation);
      case SqlExpression.Connective connective -> bindConnective(connective);
      case SqlExpression.IsTest test -> createComparisons().bindTest(test);
      case SqlExpression.Between between -> createComparisons().bindBetween(between, false);
      case SqlExpression.InValues in -> createComparisons().bindIn(in);
      case SqlExpression.Quantified quantified -> createComparisons().bindQuantified(quantified);
      case SqlExpression.Subquery subquery -> bindScalarSubquery(subquery);
      case SqlExpression.Exists exists ->
          context
              .getPlans()
              .addSubquery(
                  new Subquery(
                      Subquery.Kind.EXISTS, bindSubquery(exists.query()).plan(), Constant.TRUE));
      case SqlExpression.ArraySubquery array ->
          typing.markUnfolded(
              new ArrayBinder(context, this)
                  .collectRows(bindSingleColumn(array.query(), array.position())));
      case SqlExpression.CaseWhen choice -> bindCase(choice);
      case SqlExpression.TypeCast cast -> bindCast(cast);
      case SqlExpression.FunctionCall call -> new CallBinder(context, this).bind(call);
      case SqlExpression.Unsupported(String feature, int position) ->
          throw SqlException.unsupported(feature, position);
      case SqlExpression.Star _ ->
          throw SqlException.unsupported("a whole-row reference", syntax.position());
      case SqlExpression.Row _ ->
          throw SqlException.unsupported("a row value outside a comparison", syntax.position());
      case SqlExpression.ArrayValue array ->
          new ArrayBinder(context, this).bindConstructor(array, null);
      case SqlExpression.DefaultValue _ ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context", syntax.position());
    };
  }

  private ComparisonBinder createComparisons() {
    return new ComparisonBinder(context, this);
  }

  private static Expression bindLiteral(SqlExpression.Literal literal) {
    return switch (literal.kind()) {
      case NUMBER -> Casts.resolveNumber(literal.text());
      case STRING -> Constant.ofString(DataType.UNKNOWN, literal.text());
      case BOOLEAN -> literal.text().equals("true") ? Constant.TRUE : Constant.FALSE;
      case NULL -> Constant.ofNull(DataType.UNKNOWN);
    };
  }

  private Expression bindConnective(SqlExpression.Connective connective) {
    String name = connective.conjunction() ? "AND" : "OR";
    List<Expression> operands =
        connective.operands().stream().map(operand -> bindBoolean(operand, name)).toList();
    return connective.conjunction() ? new Expression.And(operands) : new Expression.Or(operands);
  }

  private Expression bindScalarSubquery(SqlExpression.Subquery subquery) {
    Relation rows = bindSingleColumn(subquery.query(), subquery.position());
    Subquery scalar = new Subquery(Subquery.Kind.SCALAR, rows.plan(), rows.columns().getFirst());
    Expression value = context.getPlans().addSubquery(scalar);
    context.getObjectIdentifiers().recordCopies(rows.columns(), List.of(value));
    return typing.markUnfolded(value);
  }

  private Relation bindSingleColumn(Query query, int position) {
    Relation rows = bindSubquery(query);
    if (rows.columns().size() != 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "subquery must return only one column", position);
    }
    return rows;
  }

  private Expression bindCase(SqlExpression.CaseWhen choice) {
    Expression operand =
        choice.operand() == null ? null : resolveUntyped(bindRepeated(choice.operand()));
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    // In the order of the text, because a parameter takes its type from its first use.
    for (SqlExpression condition : choice.conditions()) {
      conditions.add(
          operand == null
              ? bindBoolean(condition, "CASE/WHEN")
              : context
                  .getWrittenForms()
                  .recordCaseTest(typing.resolveCall("=", operand, bind(condition))));
      results.add(bind(choice.results().get(results.size())));
    }
    Expression otherwise =
        choice.otherwise() == null ? Constant.ofNull(DataType.UNKNOWN) : bind(choice.otherwise());
    return typing.resolveCase(conditions, results, otherwise);
  }

  private Expression bindCast(SqlExpression.TypeCast cast) {
    Expression operand =
        cast.type().array() && cast.operand() instanceof SqlExpression.ArrayValue array
            ? new ArrayBinder(context, this)
                .bindConstructor(array, TypeNames.resolve(cast.type()).getElementType())
            : bind(new RegclassLiterals(context).resolveOperand(cast));
    if (cast.type().array() && new CatalogArrays(context).isVector(operand)) {
      throw SqlException.unsupported("a cast of an int2vector to an array", cast.position());
    }
    return new CatalogFunctions(context)
        .bindCast(operand, cast.type())
        .orElseGet(() -> TypeNames.bindCast(typing, operand, cast.type()));
  }

  /**
   * Gives an error from type resolution the position of the innermost expression that caused it.
   */
  private static Expression locateErrors(SqlExpression syntax, Supplier<Expression> step) {
    try {
      return step.get();
    } catch (TrivetException error) {
      throw error instanceof SqlException || error.getSqlState() == SqlState.QUERY_CANCELED
          ? error
          : new SqlException(error.getSqlState(), error.getMessage(), syntax.position());
    }
  }
}
