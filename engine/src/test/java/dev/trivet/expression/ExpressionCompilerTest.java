package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ExpressionCompilerTest {
  private static final Column A = new Column(0, "a", INTEGER);
  private static final Column B = new Column(1, "b", BIGINT);
  private static final Column PRICE = new Column(2, "price", DataType.decimal(9, 2));
  private static final Column WIDE = new Column(3, "wide", DataType.decimal(30, 4));
  private static final Column NAME = new Column(4, "name", TEXT);
  private static final Column DAY = new Column(5, "day", DATE);
  private static final List<Column> COLUMNS = List.of(A, B, PRICE, WIDE, NAME, DAY);
  private static final List<List<String>> VALUES =
      List.of(
          List.of("0", "1", "-7", "100", "2147483647"),
          List.of("0", "1", "-7", "9223372036854775807", "-9223372036854775808"),
          List.of("0", "1", "-7.25", "9999999.99"),
          List.of("0", "1", "-7.25", "922337203685477.5807", "-12345678901234567890.1234"),
          List.of("", "1", "12", "abc"),
          List.of("1969-12-31", "2024-01-31", "2024-02-29"));
  private static final Dictionary NAMES =
      Dictionary.of(VALUES.get(NAME.id()).stream().map(Bytes::of).toList());

  static Stream<Expression> createExpressions() {
    Expression isZero = call("=", A, number("0"));
    Expression isSmall = new And(List.of(call(">", B, number("-9")), call("<", B, number("9"))));
    Expression isDigits = call("~", NAME, literal("^[0-9]+$"));
    Expression parsed = Casts.castExplicitly(NAME, INTEGER, ZoneOffset.UTC);
    return Stream.of(
        call("-", PRICE, call("*", A, PRICE)),
        call("+", WIDE, call("*", B, PRICE)),
        call("<=", WIDE, B),
        call("<", A, B),
        call(">=", B, number("-7.5")),
        call("not", new Or(List.of(isZero, call("<>", PRICE, number("1")), call("is_null", NAME)))),
        call("not", new And(List.of(isSmall, call(">", call("*", B, B), A)))),
        new Or(List.of(isZero, call("=", call("/", number("100"), A), number("1")))),
        new And(List.of(isDigits, call(">", parsed, A))),
        choose(isZero, PRICE, call("/", number("100"), A)),
        choose(isDigits, parsed, literal(null)),
        choose(isSmall, call("||", NAME, B), call("upper", NAME)),
        choose(isZero, literal("zero"), literal(null)),
        call("coalesce", NAME, literal("none")),
        call("coalesce", PRICE, WIDE, A),
        call("is_not_distinct_from", A, B),
        Functions.resolveIn(A, List.of(number("1"), number("-7"), literal(null)), ZoneOffset.UTC),
        Functions.resolveIn(B, List.of(number("1"), number("9223372036854775807")), ZoneOffset.UTC),
        Functions.resolveIn(NAME, List.of(literal("abc"), literal("")), ZoneOffset.UTC),
        call("extract", literal("month"), call("+", DAY, interval("1 month"))));
  }

  @ParameterizedTest
  @MethodSource("createExpressions")
  void batchesAgreeWithSingleRows(Expression expression) {
    Random random = new Random(1);
    CompiledExpression evaluator = ExpressionCompiler.compile(expression, COLUMNS);
    for (int rowCount : new int[] {1, 200, 2, 10, 200, 5}) {
      Batch batch = createBatch(random, rowCount);
      Vector actual = evaluator.evaluate(batch);
      List<Integer> trueRows = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        Constant expected = evaluateRow(expression, batch, row);
        assertThat(Constants.fromVector(expression.type(), actual, row)).isEqualTo(expected);
        if (expected.equals(Constant.TRUE)) {
          trueRows.add(row);
        }
      }
      if (expression.type().equals(BOOLEAN)) {
        int[] selection = new int[rowCount];
        int count = ExpressionCompiler.compileFilter(expression, COLUMNS).select(batch, selection);
        assertThat(Arrays.stream(selection, 0, count).boxed().toList()).isEqualTo(trueRows);
      }
    }
  }

  @Test
  void overflowIsAnErrorOnlyOnNonNullRows() {
    CompiledExpression square = ExpressionCompiler.compile(call("*", B, B), List.of(B));
    long[] values = {3, 3_037_000_500L};
    Vector result =
        square.evaluate(new Batch(2, new LongVector(values, new boolean[] {false, true})));
    assertThat(((LongVector) result).values()[0]).isEqualTo(9);
    assertThatThrownBy(() -> square.evaluate(new Batch(2, new LongVector(values, null))))
        .hasMessage("bigint out of range");
  }

  @Test
  void unusedDictionaryEntryRaisesNothing() {
    CompiledExpression parser =
        ExpressionCompiler.compile(
            Casts.castExplicitly(NAME, INTEGER, ZoneOffset.UTC), List.of(NAME));
    long[] codes = {1, 2, 2, 1, 1, 3};
    Vector result = parser.evaluate(new Batch(5, new DictionaryVector(codes, NAMES, null)));
    assertThat(((LongVector) result).values()).startsWith(1, 12, 12, 1, 1);
    assertThatThrownBy(
            () -> parser.evaluate(new Batch(6, new DictionaryVector(codes, NAMES, null))))
        .hasMessage("invalid input syntax for type integer: \"abc\"");
  }

  @Test
  void wideningCastReturnsItsInput() {
    Vector input = new LongVector(new long[] {5}, null);
    Expression cast = new Cast(PRICE, DataType.decimal(16, 2));
    assertThat(ExpressionCompiler.compile(cast, List.of(PRICE)).evaluate(new Batch(1, input)))
        .isSameAs(input);
  }

  @Test
  void comparisonsLeaveColumnsUncast() {
    assertThat(ExpressionPrinter.print(call("<", A, number("2.5")))).isEqualTo("a <= 2");
    assertThat(ExpressionPrinter.print(call("<", number("3"), PRICE))).isEqualTo("price > 3.00");
    assertThat(
            ExpressionPrinter.print(
                ConstantFolder.fold(call("<=", DAY, call("+", DAY, interval("30 day"))))))
        .isEqualTo("day <= (day + 30)");
  }

  @Test
  void foldingLeavesErrorsForRunTime() {
    Expression failing = call("/", number("1"), number("0"));
    assertThat(ConstantFolder.fold(choose(Constant.FALSE, failing, number("2"))))
        .isEqualTo(number("2"));
    assertThat(ExpressionProperties.canFail(ConstantFolder.fold(failing))).isTrue();
    assertThatThrownBy(() -> ConstantFolder.evaluate(failing)).hasMessage("division by zero");
  }

  @Test
  void rangeAnalysisSkipsExactlyThePagesWithoutMatches() {
    Expression inList = Functions.resolveIn(A, List.of(number("-3"), number("3")), ZoneOffset.UTC);
    Expression shifted = call("not", call("<=", call("+", A, number("2")), number("3")));
    for (Expression predicate :
        List.of(inList, shifted, call("<>", A, number("0")), new Or(List.of(inList, shifted)))) {
      RangeAnalyzer analyzer = new RangeAnalyzer(predicate, List.of(A));
      CompiledFilter filter = ExpressionCompiler.compileFilter(predicate, List.of(A));
      for (long minimum = -5; minimum < 5; minimum++) {
        for (long maximum = minimum; maximum < 5; maximum++) {
          long[] page = LongStream.rangeClosed(minimum, maximum).toArray();
          int count =
              filter.select(
                  new Batch(page.length, new LongVector(page, null)), new int[page.length]);
          assertThat(analyzer.mayMatch(new long[] {minimum}, new long[] {maximum}))
              .isEqualTo(count > 0);
        }
      }
    }
  }

  /** Substitutes the row's values, so that no buffer, selection or dictionary is involved. */
  private static Constant evaluateRow(Expression expression, Batch batch, int row) {
    Map<Column, Constant> values = new HashMap<>();
    for (Column column : COLUMNS) {
      values.put(column, Constants.fromVector(column.type(), batch.getColumn(column.id()), row));
    }
    return ConstantFolder.evaluate(ConstantFolder.fold(Expressions.substitute(expression, values)));
  }

  private static Batch createBatch(Random random, int rowCount) {
    Vector[] vectors = new Vector[COLUMNS.size()];
    for (Column column : COLUMNS) {
      List<String> texts = VALUES.get(column.id());
      long[] codes = random.longs(rowCount, 0, texts.size()).toArray();
      VectorBuilder builder = VectorBuilder.create(column.type());
      for (long code : codes) {
        Constant value = new TextFormat(column.type(), ZoneOffset.UTC).parse(texts.get((int) code));
        Constants.append(random.nextInt(5) == 0 ? Constant.ofNull(column.type()) : value, builder);
      }
      Vector flat = builder.build();
      vectors[column.id()] =
          column.equals(NAME) && random.nextBoolean()
              ? new DictionaryVector(codes, NAMES, flat.nulls())
              : flat;
    }
    return new Batch(rowCount, vectors);
  }

  private static Expression call(String name, Expression... arguments) {
    return Functions.resolve(name, List.of(arguments));
  }

  private static Expression choose(Expression condition, Expression result, Expression otherwise) {
    return Functions.resolveCase(List.of(condition), List.of(result), otherwise, ZoneOffset.UTC);
  }

  private static Expression number(String text) {
    return Constants.parseNumber(text);
  }

  private static Expression literal(String text) {
    return text == null ? Constant.ofNull(UNKNOWN) : Constant.ofString(UNKNOWN, text);
  }

  private static Expression interval(String text) {
    return new TextFormat(INTERVAL, ZoneOffset.UTC).parse(text);
  }
}
