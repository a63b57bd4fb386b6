package dev.trivet.plan;

import java.util.Locale;

/** The functions that are valid only with {@code OVER}. */
public enum WindowKind implements SetFunction {
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  PERCENT_RANK,
  CUME_DIST,
  NTILE,
  LAG,
  LEAD,
  FIRST_VALUE,
  LAST_VALUE,
  NTH_VALUE;

  /** Returns the SQL name. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
