package dev.trivet.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.text.LikePattern;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.expression.value.WideDecimals;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The word-at-a-time kernels, against the JDK's general classes on random values. */
class KernelModelTest {
  private static final DataType WIDE = DataType.decimal(38, 0);

  private final Random random = new Random(1);

  @Test
  void wideArithmeticAndOrderMatchBigInteger() {
    for (int trial = 0; trial < 5000; trial++) {
      BigInteger left = createWideValue();
      BigInteger right = createWideValue();
      assertArithmetic("+", left, right, left.add(right));
      assertArithmetic("-", left, right, left.subtract(right));
      assertArithmetic("*", left, right, left.multiply(right));
      Vector leftVector = Constants.toVector(toConstant(left));
      Vector rightVector = Constants.toVector(toConstant(right));
      assertThat(Integer.signum(Keys.compare(WIDE, leftVector, 0, rightVector, 0)))
          .isEqualTo(Integer.signum(WideDecimals.compare(leftVector, rightVector, 0)))
          .isEqualTo(left.compareTo(right));
    }
  }

  @Test
  void likeMatchesRegularExpressionWithinALargerArray() {
    for (int trial = 0; trial < 20_000; trial++) {
      String pattern = createText("ab\u00e9%%", 7);
      String prefix = createText("ab", 3);
      String text = createText("aab\u00e9", 24);
      byte[] data = (prefix + text + createText("ab", 10)).getBytes(UTF_8);
      int end = prefix.length() + text.getBytes(UTF_8).length;

      assertThat(new LikePattern(pattern, "", null).matches(data, prefix.length(), end))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(Pattern.matches(pattern.replace("%", ".*"), text));
    }
  }

  @Test
  void bytesOfAValueEqualItsText() {
    List<DataType> types =
        List.of(
            DataType.BIGINT,
            DataType.decimal(18, 2),
            DataType.decimal(18, 18),
            DataType.DATE,
            DataType.TIMESTAMP);
    for (int trial = 0; trial < 20_000; trial++) {
      DataType type = types.get(trial % types.size());
      long drawn =
          (random.nextLong() >> random.nextInt(64)) * (random.nextBoolean() ? 1_000_000 : 1);
      long value = Math.clamp(drawn, TypeRanges.getMinimum(type), TypeRanges.getMaximum(type));
      Vector vector = new LongVector(new long[] {value}, null);
      TextFormat format = new TextFormat(type, ZoneOffset.UTC);

      assertThat(new String(format.formatBytes(vector, 0), UTF_8))
          .isEqualTo(format.format(vector, 0));
    }
  }

  @Test
  void cachedDateFieldsMatchLocalDateWhenDatesShareSlots() {
    Column day = new Column(0, "day", DataType.DATE);
    CompiledExpression month =
        ExpressionCompiler.compile(
            Functions.resolve("extract", List.of(Constant.ofString(DataType.TEXT, "month"), day)),
            List.of(day));
    for (int batch = 0; batch < 10; batch++) {
      long[] days = random.longs(2000, -6000, 6000).toArray();

      LongVector months =
          (LongVector) month.evaluate(new Batch(days.length, new LongVector(days, null)));

      assertThat(months.values())
          .startsWith(
              Arrays.stream(days)
                  .map(value -> LocalDate.ofEpochDay(value).getMonthValue())
                  .toArray());
    }
  }

  private static void assertArithmetic(
      String operator, BigInteger left, BigInteger right, BigInteger expected) {
    Call call = new Call(operator, List.of(toConstant(left), toConstant(right)), WIDE);
    if (new BigDecimal(expected).precision() > WIDE.precision()) {
      assertThatThrownBy(() -> ConstantFolder.evaluate(call)).hasMessageContaining("overflow");
    } else {
      assertThat(ConstantFolder.evaluate(call))
          .as("%s %s %s", left, operator, right)
          .isEqualTo(toConstant(expected));
    }
  }

  private static Constant toConstant(BigInteger value) {
    return new Constant(WIDE, null, new Bytes(value.toByteArray()));
  }

  /** Half of the values are powers of two, at which lengths and carries change. */
  private BigInteger createWideValue() {
    int bitCount = random.nextInt(127);
    BigInteger magnitude =
        random.nextBoolean()
            ? BigInteger.ONE.shiftLeft(bitCount)
            : new BigInteger(bitCount, random);
    return random.nextBoolean() ? magnitude : magnitude.negate();
  }

  private String createText(String alphabet, int maxLength) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(maxLength + 1), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }
}
