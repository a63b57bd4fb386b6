package dev.trivet.expression;

import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.LongVector;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionLimitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"((a{1000}){1000}){1000}", "(a[)]{100}){1,100}", "(a{50,}b){50}"})
  void regularExpressionThatExpandsTooFarIsRefused(String pattern) {
    assertThatThrownBy(() -> match(pattern))
        .hasMessageStartingWith("regular expression is too complex");
  }

  @Test
  void regularExpressionsWithinTheLimitsFitASmallStack()
      throws InterruptedException, ExecutionException {
    List<String> patterns =
        List.of("a?".repeat(1000), "(a{0,999}){2}", "(".repeat(50) + "a" + ")".repeat(50));
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> patterns.stream().allMatch(pattern -> match(pattern).equals(Constant.TRUE)));
    Thread.ofPlatform().stackSize(512 << 10).start(task);
    assertThat(task.get()).isTrue();
    assertThatThrownBy(() -> match("(".repeat(51))).hasMessageContaining("50 nested groups");
  }

  @Test
  void interruptionCancelsARegularExpression() {
    Expression call =
        Functions.resolve(
            "~",
            List.of(Constant.ofString(TEXT, "a".repeat(1000)), new Column(0, "pattern", TEXT)));
    CompiledExpression compiled =
        ExpressionCompiler.compile(call, List.of(new Column(0, "pattern", TEXT)));
    Batch batch = new Batch(1, Constants.toVector(Constant.ofString(TEXT, "(a?){200}z")));
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> compiled.evaluate(batch))
          .hasMessageStartingWith("canceling statement");
    } finally {
      Thread.interrupted();
    }
  }

  @Test
  void stringBeyondTheLengthLimitIsRefused() {
    Column count = new Column(0, "count", INTEGER);
    CompiledExpression repeat =
        ExpressionCompiler.compile(
            Functions.resolve("repeat", List.of(Constant.ofString(TEXT, "x"), count)),
            List.of(count));
    long[] counts = new long[2048];
    Arrays.fill(counts, Integer.MAX_VALUE);
    Batch batch = new Batch(counts.length, new LongVector(counts, null));
    assertThatThrownBy(() -> repeat.evaluate(batch))
        .hasMessageStartingWith("requested length 2147483647");
  }

  @Test
  void longResultsAreComputedForFewRowsAtATime() {
    Column count = new Column(0, "count", INTEGER);
    CompiledProjections projections =
        new CompiledProjections(
            List.of(
                List.of(Functions.resolve("repeat", List.of(Constant.ofString(TEXT, "x"), count)))),
            List.of(count));
    long[] counts = LongStream.range(100_000, 100_500).toArray();
    List<Long> lengths = new ArrayList<>();
    projections.project(
        new Batch(counts.length, new LongVector(counts, null)),
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            assertThat(BatchSizes.getMaxStringBytes(batch)).isLessThan(4 << 20);
            for (int row = 0; row < batch.rowCount(); row++) {
              lengths.add(BatchSizes.getStringBytes(batch, row));
            }
          }

          @Override
          public void finish() {}
        });
    assertThat(lengths).isEqualTo(LongStream.of(counts).boxed().toList());
  }

  @Test
  void numericBeyondTheLargestScaleIsAnErrorAndNotZero() {
    Constant tiny = Constants.parseNumber("1e-200");
    assertThatThrownBy(() -> ConstantFolder.evaluate(Functions.resolve("*", List.of(tiny, tiny))))
        .hasMessage("numeric scale 400 exceeds the limit of 255");
    Constant exponent = Constants.parseNumber("-99999.0");
    assertThatThrownBy(() -> ConstantFolder.evaluate(Functions.resolve("exp", List.of(exponent))))
        .hasMessage("numeric scale 1000 exceeds the limit of 255");
  }

  private static Constant match(String pattern) {
    return ConstantFolder.evaluate(
        Functions.resolve(
            "~", List.of(Constant.ofString(TEXT, "aaa"), Constant.ofString(TEXT, pattern))));
  }
}
