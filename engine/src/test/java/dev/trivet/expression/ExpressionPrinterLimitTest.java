package dev.trivet.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ExpressionPrinterLimitTest {
  @Test
  void manyUsesOfALongConstantGiveAShortText() {
    Expression text = Expression.Constant.ofString(DataType.TEXT, "x".repeat(4 << 20));
    assertThat(ExpressionPrinter.print(new Expression.Coalesce(Collections.nCopies(20, text))))
        .hasSize(1003)
        .startsWith("COALESCE('xxx")
        .endsWith("x...");
  }
}
