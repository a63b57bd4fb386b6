package dev.trivet.optimizer.estimate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.Functions;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ScanSampleTest {
  private static final Column NOTE = new Column(0, "note", DataType.TEXT);

  @Test
  void cancellationIsNotTakenForAnErrorOfASampledRow() {
    Batch rows =
        new Batch(1, Constants.toVector(Constant.ofString(DataType.TEXT, "a".repeat(10_000))));
    ScanSample sample = new ScanSample(rows, List.of(NOTE), true);
    Expression match =
        Functions.resolve("~", List.of(NOTE, Constant.ofString(DataType.TEXT, "(a?){200}z")));

    assertCanceled(() -> sample.selectRows(match));
    assertCanceled(() -> sample.countValues(match));
  }

  private static void assertCanceled(ThrowingCallable evaluation) {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(evaluation).hasMessageStartingWith("canceling statement");
    } finally {
      Thread.interrupted();
    }
  }
}
