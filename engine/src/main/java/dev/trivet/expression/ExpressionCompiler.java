package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TIMESTAMP;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.function.Implementation;
import dev.trivet.expression.function.SaturatingDateCasts;
import dev.trivet.expression.kernel.BlendEvaluator;
import dev.trivet.expression.kernel.BufferLimits;
import dev.trivet.expression.kernel.CalendarKey;
import dev.trivet.expression.kernel.ComparisonEvaluator;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.expression.kernel.ConstantEvaluator;
import dev.trivet.expression.kernel.DateCacheEvaluator;
import dev.trivet.expression.kernel.DecimalWords;
import dev.trivet.expression.kernel.DictionaryEvaluator;
import dev.trivet.expression.kernel.InListEvaluator;
import dev.trivet.expression.kernel.LongArithmeticEvaluator;
import dev.trivet.expression.kernel.LongExtremeEvaluator;
import dev.trivet.expression.kernel.NumericCacheEvaluator;
import dev.trivet.expression.kernel.PackedEqualityEvaluator;
import dev.trivet.expression.kernel.SaturatingDateEvaluator;
import dev.trivet.expression.kernel.StringKernels;
import dev.trivet.expression.kernel.WideArithmeticEvaluator;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Builds the evaluator of an expression over batches whose columns are the given input. */
public final class ExpressionCompiler {

  /**
   * The last step of {@code percentile_cont}, on two values and a weight. For the optimizer too.
   */
  public static final String INTERPOLATE_FUNCTION = "interpolate";

  private static final Set<String> TRANSCENDENTALS =
      Set.of("ln", "log", "log10", "exp", "sqrt", "^", "power", "pow");

  /** An evaluator, its {@link Operand} and their empty buffers. */
  private static final int EVALUATOR_BYTES = 512;

  private final List<Column> input;

  /** False below an evaluator that caches results, which already covers the whole subtree. */
  private final boolean cachesResults;

  private ExpressionCompiler(List<Column> input, boolean cachesResults) {
    this.input = input;
    this.cachesResults = cachesResults;
  }

  public static CompiledExpression compile(Expression expression, List<Column> input) {
    return new ExpressionCompiler(input, true).compileNode(expression);
  }

  /**
   * Evaluates {@code expression} on all rows of a table's sample at once.
   *
   * @throws dev.trivet.columnar.TrivetException also if the buffers for that would be too large
   */
  public static Vector evaluateSample(Expression expression, List<Column> input, Batch sample) {
    BufferLimits limits = BufferLimits.of(List.of(expression));
    if (sample.rowCount() > limits.rowCount()) {
      throw new BufferLimits.OverflowException();
    }
    return ScopedValue.where(BufferLimits.CURRENT, limits)
        .call(() -> compile(expression, input).evaluate(sample));
  }

  public static CompiledFilter compileFilter(Expression predicate, List<Column> input) {
    return new SlicingFilter(predicate, input);
  }

  private CompiledExpression compileNode(Expression expression) {
    return HeapAccount.allocateObject(EVALUATOR_BYTES, () -> createEvaluator(expression));
  }

  private CompiledExpression createEvaluator(Expression expression) {
    if (cachesResults && !(expression instanceof Column)) {
      List<Column> columns = List.copyOf(Expressions.findColumns(expression));
      if (columns.size() == 1
          && !columns.getFirst().type().isLong()
          && !ExpressionProperties.isVolatile(expression)) {
        return new DictionaryEvaluator(
            columns.getFirst().findIndex(input),
            columns.getFirst().type(),
            new ExpressionCompiler(columns, false).compileNode(expression));
      }
      if (columns.size() == 1 && isExactTranscendental(expression)) {
        return new NumericCacheEvaluator(
            compileNode(columns.getFirst()),
            new ExpressionCompiler(columns, false).compileNode(expression));
      }
      CalendarKey calendarKey =
          columns.size() == 1 ? CalendarKey.findKey(expression, columns.getFirst()) : null;
      if (calendarKey != null) {
        return new DateCacheEvaluator(
            calendarKey,
            compileNode(columns.getFirst()),
            new ExpressionCompiler(columns, false).compileNode(expression));
      }
    }
    return switch (expression) {
      case Column column -> {
        int index = column.findIndex(input);
        yield batch -> batch.getColumn(index);
      }
      case Constant constant -> new ConstantEvaluator(constant);
      case Call call -> compileCall(call);
      case Cast cast -> CastCompiler.compile(cast, compileNode(cast.argument()));
      case And and -> new LogicalEvaluator(and.arguments(), 0, input);
      case Or or -> new LogicalEvaluator(or.arguments(), 1, input);
      case Case choice -> compileCase(choice);
      case Coalesce coalesce -> new CoalesceEvaluator(coalesce, input);
      case InList in ->
          new InListEvaluator(compileNode(in.argument()), in.argument().type(), in.values());
    };
  }

  private static boolean isExactTranscendental(Expression expression) {
    return expression instanceof Call call
        && TRANSCENDENTALS.contains(call.function())
        && call.type().equals(DataType.NUMERIC)
        && !ExpressionProperties.isVolatile(call);
  }

  private CompiledExpression compileCall(Call call) {
    LongOperator operator = ArithmeticResolver.findKernelOperator(call);
    if (operator != null) {
      return compileArithmetic(call, operator);
    }
    if (call.function().equals(RowLists.FUNCTION)) {
      return new RowListEvaluator(
          call,
          call.arguments().stream()
              .limit(call.arguments().size() - 1L)
              .map(this::compileNode)
              .toList());
    }
    if (call.function().equals(ErrorCalls.CATCH_FUNCTION)) {
      return new CatchErrorEvaluator(call.arguments().getFirst(), input);
    }
    List<CompiledExpression> arguments = call.arguments().stream().map(this::compileNode).toList();
    if (call.function().equals(ErrorCalls.RAISE_FUNCTION)) {
      return new RowEvaluator(
          ErrorCalls.RAISE_IMPLEMENTATION, call.arguments(), arguments, call.type());
    }
    Implementation elementCall = ElementCalls.findImplementation(call);
    if (elementCall != null) {
      return new RowEvaluator(elementCall, call.arguments(), arguments, call.type());
    }
    if (call.function().equals(Expressions.PHYSICAL_VALUE_FUNCTION)) {
      return arguments.getFirst();
    }
    if (SaturatingDateCasts.isTimestampCall(call)) {
      return new SaturatingDateEvaluator(arguments.getFirst());
    }
    boolean isGreatest = call.function().equals("greatest");
    if ((isGreatest || call.function().equals("least")) && call.type().isOrderedLong()) {
      return new LongExtremeEvaluator(isGreatest, arguments);
    }
    boolean nullSafe = call.function().equals("is_not_distinct_from");
    Comparison comparison = nullSafe ? Comparison.EQUAL : Comparison.find(call.function());
    if (comparison != null) {
      DataType type = call.arguments().getFirst().type();
      if (type.isString()
          && type.isCanonical()
          && call.arguments().getLast() instanceof Column
          && (call.function().equals("=") || call.function().equals("<>"))) {
        return new PackedEqualityEvaluator(comparison, type, arguments.get(0), arguments.get(1));
      }
      return new ComparisonEvaluator(
          comparison, nullSafe, type, arguments.get(0), arguments.get(1));
    }

    OptionalLong shift = ArithmeticResolver.findTimestampShift(call);
    if (shift.isPresent()) {
      CompiledExpression offset = new ConstantEvaluator(Constant.ofLong(BIGINT, shift.getAsLong()));
      return new LongArithmeticEvaluator(
          LongOperator.ADD, arguments.getFirst(), offset, TIMESTAMP, true);
    }
    CompiledExpression kernel = StringKernels.findKernel(call, arguments);
    kernel = kernel == null ? DecimalWords.findKernel(call, arguments) : kernel;
    if (kernel != null) {
      return kernel;
    }
    Implementation implementation =
        call.function().equals(INTERPOLATE_FUNCTION)
            ? Implementation.ofDouble(
                row -> interpolateValues(row.getDouble(0), row.getDouble(1), row.getDouble(2)))
            : FunctionRegistry.findImplementation(call);
    return new RowEvaluator(implementation, call.arguments(), arguments, call.type());
  }

  /** Unlike the SQL operators, this overflows without an error. */
  public static double interpolateValues(double lower, double upper, double weight) {
    return weight == 0 ? lower : lower + weight * (upper - lower);
  }

  private CompiledExpression compileArithmetic(Call call, LongOperator operator) {
    CompiledExpression left = compileNode(removeWidening(call.arguments().get(0)));
    CompiledExpression right = compileNode(removeWidening(call.arguments().get(1)));
    DataType type = call.type();
    if (type.isLong() && call.arguments().stream().allMatch(operand -> operand.type().isLong())) {
      // A DECIMAL result's precision bounds its values.
      return new LongArithmeticEvaluator(operator, left, right, type, type.kind() != Kind.DECIMAL);
    }
    return new WideArithmeticEvaluator(operator, left, right, type);
  }

  /** Wide arithmetic reads longs too, so an operand need not be converted to bytes first. */
  private static Expression removeWidening(Expression operand) {
    return operand instanceof Cast(Expression argument, DataType type)
            && !type.isLong()
            && CastCompiler.isWidening(argument.type(), type)
            && argument.type().scale() == type.scale()
        ? argument
        : operand;
  }

  private CompiledExpression compileLongCase(Case choice) {
    return choice.conditions().size() == 1
            && isInfallibleKernel(choice.results().getFirst())
            && isInfallibleKernel(choice.otherwise())
        ? new BlendEvaluator(
            compileNode(choice.conditions().getFirst()),
            compileNode(choice.results().getFirst()),
            compileNode(choice.otherwise()))
        : new CaseEvaluator(choice, input);
  }

  /** Returns whether {@code expression} is only vectorized loops over longs, which cannot fail. */
  private static boolean isInfallibleKernel(Expression expression) {
    return expression.type().isLong()
        && switch (expression) {
          case Column _, Constant _ -> true;
          case Call call -> {
            LongOperator operator = ArithmeticResolver.findKernelOperator(call);
            yield call.type().kind() == Kind.DECIMAL
                && operator != null
                && operator.isRingOperator()
                && call.arguments().stream().allMatch(ExpressionCompiler::isInfallibleKernel);
          }
          default -> false;
        };
  }

  /** A CASE that picks among byte string constants picks dictionary codes, which group faster. */
  private CompiledExpression compileCase(Case choice) {
    List<Expression> branches = new ArrayList<>(choice.results());
    branches.add(choice.otherwise());
    if (choice.type().isLong()) {
      return compileLongCase(choice);
    }
    if (!branches.stream().allMatch(Constant.class::isInstance)) {
      return new CaseEvaluator(choice, input);
    }
    List<Bytes> entries = new ArrayList<>();
    List<Expression> codes = new ArrayList<>();
    for (Expression branch : branches) {
      Bytes value = ((Constant) branch).bytesValue();
      if (value == null) {
        codes.add(Constant.ofNull(INTEGER));
      } else {
        codes.add(Constant.ofLong(INTEGER, entries.size()));
        entries.add(value);
      }
    }
    Expression otherwise = codes.removeLast();
    CompiledExpression picker = compileLongCase(new Case(choice.conditions(), codes, otherwise));
    Dictionary dictionary = Dictionary.of(entries);
    return batch -> {
      LongVector picked = (LongVector) picker.evaluate(batch);
      return new DictionaryVector(picked.values(), dictionary, picked.nulls());
    };
  }
}
