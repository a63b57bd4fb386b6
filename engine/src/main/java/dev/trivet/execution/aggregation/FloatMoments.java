package dev.trivet.execution.aggregation;

import static dev.trivet.execution.aggregation.FloatSumAccumulator.checkOverflow;

import org.jspecify.annotations.Nullable;

/**
 * The state of a floating-point variance, covariance or regression. {@code sxx}, {@code syy} and
 * {@code sxy} sum the products of deviations from the means, which avoids cancellation. A function
 * of one argument has it as both x and y.
 */
record FloatMoments(long count, double meanX, double meanY, double sxx, double syy, double sxy) {
  static final int FIELD_COUNT = 6;

  static FloatMoments read(double[] fields, int offset) {
    return new FloatMoments(
        (long) fields[offset],
        fields[offset + 1],
        fields[offset + 2],
        fields[offset + 3],
        fields[offset + 4],
        fields[offset + 5]);
  }

  void write(double[] fields, int offset) {
    fields[offset] = (double) count;
    fields[offset + 1] = meanX;
    fields[offset + 2] = meanY;
    fields[offset + 3] = sxx;
    fields[offset + 4] = syy;
    fields[offset + 5] = sxy;
  }

  static FloatMoments of(double y, double x) {
    // Each product is 0 for finite values and NaN for any other, as in PostgreSQL.
    return new FloatMoments(1, x, y, x * 0 + 0, y * 0 + 0, x * 0 + y * 0 + 0);
  }

  /**
   * Does in place what {@link #combine} does for one more row. Returns false, without a change, if
   * the state is empty or a result is not finite.
   */
  static boolean tryAddRow(double[] fields, int offset, double y, double x) {
    double count = fields[offset];
    double share = 1 / (count + 1);
    double weight = count * share;
    double deltaX = x - fields[offset + 1];
    double deltaY = y - fields[offset + 2];
    double sxx = fields[offset + 3] + weight * deltaX * deltaX;
    double syy = fields[offset + 4] + weight * deltaY * deltaY;
    if (count == 0 || !Double.isFinite(sxx + syy)) {
      return false;
    }
    fields[offset] = count + 1;
    fields[offset + 1] += deltaX * share;
    fields[offset + 2] += deltaY * share;
    fields[offset + 3] = sxx;
    fields[offset + 4] = syy;
    fields[offset + 5] += weight * deltaX * deltaY;
    return true;
  }

  /** The pairwise update of Chan, Golub and LeVeque. */
  FloatMoments combine(FloatMoments other) {
    long total = count + other.count;
    double otherShare = (double) other.count / total;
    double weight = count * otherShare;
    double deltaX = other.meanX - meanX;
    double deltaY = other.meanY - meanY;
    return new FloatMoments(
        total,
        Double.isFinite(deltaX) ? meanX + deltaX * otherShare : meanX + other.meanX,
        Double.isFinite(deltaY) ? meanY + deltaY * otherShare : meanY + other.meanY,
        checkOverflow(sxx + other.sxx + weight * deltaX * deltaX, sxx, other.sxx),
        checkOverflow(syy + other.syy + weight * deltaY * deltaY, syy, other.syy),
        sxy + other.sxy + weight * deltaX * deltaY);
  }

  @Nullable Double computeResult(String function) {
    return switch (function) {
      case "var_pop" -> sxx / count;
      case "var_samp" -> count == 1 ? null : sxx / (count - 1);
      case "stddev_pop" -> Math.sqrt(sxx / count);
      case "stddev_samp" -> count == 1 ? null : Math.sqrt(sxx / (count - 1));
      case "covar_pop" -> sxy / count;
      case "covar_samp" -> count == 1 ? null : sxy / (count - 1);
      case "corr" -> sxx == 0 || syy == 0 ? null : sxy / Math.sqrt(sxx * syy);
      case "regr_avgx" -> meanX;
      case "regr_avgy" -> meanY;
      case "regr_sxx" -> sxx;
      case "regr_syy" -> syy;
      case "regr_sxy" -> sxy;
      case "regr_slope" -> sxx == 0 ? null : sxy / sxx;
      case "regr_intercept" -> sxx == 0 ? null : meanY - meanX * sxy / sxx;
      case "regr_r2" -> sxx == 0 ? null : syy == 0 ? 1 : sxy * sxy / (sxx * syy);
      default -> throw new IllegalArgumentException("unknown aggregate function " + function);
    };
  }
}
