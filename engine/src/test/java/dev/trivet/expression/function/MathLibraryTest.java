package dev.trivet.expression.function;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.Functions;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import org.junit.jupiter.api.Test;

class MathLibraryTest {
  @Test
  void refusesCallResolvedWithAnotherLibrary() {
    Constant fingerprint = Constant.ofLong(DataType.BIGINT, MathLibrary.EXP.getFingerprint() + 1);
    Call call =
        new Call("exp", List.of(Functions.resolve("pi", List.of()), fingerprint), DataType.DOUBLE);

    assertThatThrownBy(() -> ConstantFolder.evaluate(call))
        .hasMessageStartingWith("the C libraries of two nodes round exp differently");
  }
}
