package dev.trivet.optimizer.search;

import static dev.trivet.optimizer.rewrite.Terms.applyFunction;
import static dev.trivet.optimizer.rewrite.Terms.createBigint;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.rewrite.OffsetTerm;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.optimizer.rewrite.Terms;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.PlanNode.Series;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives a key from {@code point BETWEEN lower AND upper}, where the point is of one side and the
 * bounds are of the other. The point's range is cut into bins, and the row of the bounds is
 * repeated for each bin that they overlap.
 */
record BandKeys(JoinEstimator estimator, ColumnAllocator allocator, JoinSet left, JoinSet right) {
  /**
   * A repeated row then matches this many points, so wide bands add little to the output's cost.
   */
  private static final double MIN_POINTS_PER_BIN = 8;

  private static final double MIN_BIN_COUNT = 4;

  /** The repeated rows may be a build side, so their count must not grow with the points'. */
  private static final double MAX_MEAN_BINS_PER_BAND = 8;

  private record Band(Expression point, OffsetTerm lower, OffsetTerm upper) {}

  private record Bins(long minimum, long maximum, long width) {
    /** Returns a non-decreasing function of {@code term}, which is NULL where that is. */
    Expression createIndex(OffsetTerm term) {
      Expression value = Expressions.getPhysicalValue(term.value());
      Expression clamped =
          new Case(
              List.of(
                  applyFunction(Intrinsic.LESS, value, createBigint(minimum - term.offset())),
                  applyFunction(Intrinsic.GREATER, value, createBigint(maximum - term.offset()))),
              List.of(createBigint(minimum), createBigint(maximum)),
              applyFunction(Intrinsic.ADD, value, createBigint(term.offset())));
      return applyFunction(Intrinsic.DIVIDE, clamped, createBigint(width));
    }
  }

  /** The join's equalities divide each side into {@code keyCount} groups already. */
  @Nullable DerivedKeys deriveKeys(
      List<Expression> conjuncts, double keyCount, boolean canRepeatLeft) {
    List<List<Expression>> comparisons =
        conjuncts.stream()
            .map(this::findAscendingOperands)
            .filter(operands -> !operands.isEmpty())
            .toList();
    for (List<Expression> first : comparisons) {
      for (List<Expression> second : comparisons) {
        if (first.getLast().equals(second.getFirst())) {
          Band band =
              createBand(first.getLast(), first.getFirst(), second.getLast(), canRepeatLeft);
          DerivedKeys keys =
              canRepeatLeft || isLeft(band.point()) ? createKeys(band, keyCount) : null;
          if (keys != null) {
            return keys;
          }
        }
      }
    }
    return null;
  }

  /** Returns the smaller and the larger operand of a comparison of the two sides, or nothing. */
  private List<Expression> findAscendingOperands(Expression conjunct) {
    List<Expression> operands = Predicates.findAscendingOperands(conjunct);
    return operands.stream().anyMatch(this::isLeft)
            && operands.stream()
                .anyMatch(operand -> Predicates.isOperandOf(operand, right.columns()))
        ? operands
        : List.of();
  }

  /** A band of constant width can be solved for its other column, which repeats the other side. */
  private Band createBand(
      Expression point, Expression lower, Expression upper, boolean canRepeatLeft) {
    OffsetTerm start = OffsetTerm.splitOffset(lower);
    OffsetTerm end = OffsetTerm.splitOffset(upper);
    boolean repeatsLeft = canRepeatLeft && left.size().rowCount() < right.size().rowCount();
    return start.value().equals(end.value()) && isLeft(point) == repeatsLeft
        ? new Band(
            start.value(),
            new OffsetTerm(point, -end.offset()),
            new OffsetTerm(point, -start.offset()))
        : new Band(point, start, end);
  }

  private @Nullable DerivedKeys createKeys(Band band, double keyCount) {
    boolean isPointLeft = isLeft(band.point());
    ColumnEstimate points = estimator.describe(band.point());
    ColumnEstimate.Range range =
        points.range() == null ? estimator.describe(band.lower().value()).range() : points.range();
    double binCount =
        Math.min(
                (isPointLeft ? left : right).size().rowCount() / MIN_POINTS_PER_BIN,
                (isPointLeft ? right : left).size().rowCount())
            / keyCount;
    if (range == null || binCount < MIN_BIN_COUNT) {
      return null;
    }
    long maxMagnitude = OffsetTerm.getMaxMagnitude(band.point().type());
    long minimum = Math.clamp((long) range.minimum(), -maxMagnitude, maxMagnitude);
    long maximum = Math.clamp((long) range.maximum(), minimum, maxMagnitude);
    long width =
        band.lower().value().equals(band.upper().value())
            ? Math.max(0, band.upper().offset() - band.lower().offset())
            : Math.max(
                (maximum - minimum) / (long) binCount,
                (long) (estimateMeanWidth(band, range) / MAX_MEAN_BINS_PER_BAND));
    Bins bins = new Bins(minimum, maximum, width + 1);
    Column pointBin = allocator.allocate("bin", DataType.BIGINT);
    DerivedKeys.Side pointSide =
        new DerivedKeys.Side(
            List.of(
                JoinProblem.Operand.ofComputed(
                    pointBin, bins.createIndex(new OffsetTerm(band.point(), 0)), points)),
            input ->
                Terms.appendColumns(
                    input, Map.of(pointBin, bins.createIndex(new OffsetTerm(band.point(), 0)))),
            1);
    DerivedKeys.Side boundSide = createBoundSide(band, bins, points);
    return isPointLeft
        ? new DerivedKeys(pointSide, boundSide, List.of())
        : new DerivedKeys(boundSide, pointSide, List.of());
  }

  /** Returns 0 unless both bounds are stored columns of one scan. */
  private double estimateMeanWidth(Band band, ColumnEstimate.Range range) {
    ColumnEstimate.Origin lower = findOrigin(band.lower().value());
    ColumnEstimate.Origin upper = findOrigin(band.upper().value());
    return lower != null && upper != null && lower.scan().equals(upper.scan())
        ? lower.scan().estimateMeanOverlap(lower.column(), upper.column(), range)
        : 0;
  }

  private ColumnEstimate.@Nullable Origin findOrigin(Expression bound) {
    ColumnEstimate.Origin origin =
        bound instanceof Column ? estimator.describe(bound).origin() : null;
    return origin != null && origin.column().type().isKeyCompatible(bound.type()) ? origin : null;
  }

  private DerivedKeys.Side createBoundSide(Band band, Bins bins, ColumnEstimate points) {
    Column bin = allocator.allocate("bin", DataType.BIGINT);
    Column ordinal = allocator.allocate("ordinal", DataType.BIGINT);
    List<Expression> arguments =
        List.of(bins.createIndex(band.lower()), bins.createIndex(band.upper()), createBigint(1));
    return new DerivedKeys.Side(
        List.of(JoinProblem.Operand.ofComputed(bin, arguments.getFirst(), points)),
        input -> new Series(input, arguments, "UTC", bin, ordinal),
        2);
  }

  private boolean isLeft(Expression operand) {
    return Predicates.isOperandOf(operand, left.columns());
  }
}
