package dev.trivet.plan;

import java.util.Locale;

/** The aggregate functions. */
public enum AggregateKind implements SetFunction {
  COUNT(Family.GENERAL),
  SUM(Family.GENERAL),
  AVG(Family.GENERAL),
  MIN(Family.GENERAL),
  MAX(Family.GENERAL),
  ANY_VALUE(Family.GENERAL),
  BOOL_AND(Family.GENERAL),
  BOOL_OR(Family.GENERAL),
  STRING_AGG(Family.GENERAL),
  VAR_POP(Family.VARIANCE),
  VAR_SAMP(Family.VARIANCE),
  STDDEV_POP(Family.VARIANCE),
  STDDEV_SAMP(Family.VARIANCE),
  CORR(Family.REGRESSION),
  COVAR_POP(Family.REGRESSION),
  COVAR_SAMP(Family.REGRESSION),
  REGR_AVGX(Family.REGRESSION),
  REGR_AVGY(Family.REGRESSION),
  REGR_COUNT(Family.REGRESSION),
  REGR_INTERCEPT(Family.REGRESSION),
  REGR_R2(Family.REGRESSION),
  REGR_SLOPE(Family.REGRESSION),
  REGR_SXX(Family.REGRESSION),
  REGR_SXY(Family.REGRESSION),
  REGR_SYY(Family.REGRESSION),
  PERCENTILE_CONT(Family.ORDERED_SET),
  PERCENTILE_DISC(Family.ORDERED_SET),
  MODE(Family.ORDERED_SET);

  /** The classes of aggregates in PostgreSQL's manual. */
  public enum Family {
    GENERAL,
    VARIANCE,
    REGRESSION,
    ORDERED_SET
  }

  private final Family family;

  AggregateKind(Family family) {
    this.family = family;
  }

  public Family getFamily() {
    return family;
  }

  /** Returns the SQL name. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
