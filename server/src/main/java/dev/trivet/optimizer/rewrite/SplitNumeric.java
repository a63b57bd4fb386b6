package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.expression.Casts;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode.ScanColumn;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A NUMERIC as two expressions: its value, and the count of fraction digits that it displays.
 *
 * @param value has the scale {@code maxScale} in every row. It is a DECIMAL, unless it is the
 *     result of arithmetic that may exceed 38 digits.
 * @param scale an INTEGER from {@code minScale} to {@code maxScale}; undefined where {@code value}
 *     is NULL
 */
record SplitNumeric(Expression value, Expression scale, int minScale, int maxScale) {
  SplitNumeric {
    if (minScale == maxScale) {
      scale = createScale(maxScale);
    }
  }

  static SplitNumeric ofDecimal(Expression decimal) {
    int scale = decimal.type().scale();
    return new SplitNumeric(decimal, createScale(scale), scale, scale);
  }

  static Optional<SplitNumeric> ofStored(ScanColumn stored) {
    Domain.Digits digits = stored.domain().digits();
    if (digits == null) {
      return Optional.empty();
    }
    DataType type = NumericMath.createType(digits.integerDigits(), digits.maxScale());
    return type.isLong()
        ? Optional.of(
            new SplitNumeric(
                new Expression.Cast(stored.column(), type),
                new Call("scale", List.of(stored.column()), DataType.INTEGER),
                digits.minScale(),
                digits.maxScale()))
        : Optional.empty();
  }

  static Constant createScale(int scale) {
    return Constant.ofLong(DataType.INTEGER, scale);
  }

  boolean hasFixedScale() {
    return minScale == maxScale;
  }

  SplitNumeric withParts(Expression newValue, Expression newScale) {
    return new SplitNumeric(newValue, newScale, minScale, maxScale);
  }

  /** Returns the NUMERIC. Rounding to the display scale drops only zeros. */
  Expression toNumeric() {
    return hasFixedScale()
        ? castValue(DataType.NUMERIC)
        : new Call("round", List.of(value, scale), DataType.NUMERIC);
  }

  Expression castValue(DataType type) {
    return Casts.castImplicitly(value, type, ZoneOffset.UTC);
  }

  /** The branches of a conditional or the rows of a column, whose values have one DECIMAL type. */
  record Alternatives(
      DataType type, List<Expression> values, List<Expression> scales, int minScale) {
    /** Returns null if no DECIMAL holds all {@code splits}. */
    static @Nullable Alternatives unify(List<SplitNumeric> splits) {
      List<SplitNumeric> present =
          splits.stream()
              .filter(split -> !(split.value instanceof Constant constant && constant.isNull()))
              .toList();
      DataType type = Casts.findCommonDecimal(present.stream().map(SplitNumeric::value).toList());
      if (type.kind() != DataType.Kind.DECIMAL) {
        return null;
      }
      return new Alternatives(
          type,
          splits.stream().map(split -> split.castValue(type)).toList(),
          splits.stream().map(SplitNumeric::scale).toList(),
          present.stream().mapToInt(SplitNumeric::minScale).min().orElse(0));
    }

    /** Takes expressions that select the same index of {@link #values} and {@link #scales}. */
    SplitNumeric createSplit(Expression value, Expression scale) {
      return new SplitNumeric(value, scale, minScale, type.scale());
    }
  }
}
