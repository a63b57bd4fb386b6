package dev.trivet.reuse;

import java.util.Locale;

/** What the result cache has contributed to a query. */
public enum Reuse {
  /** The query read its tables in full. */
  MISS,

  /** The query read the state of a materialized view, and the rows appended since its refresh. */
  VIEW,
  /** It merged stored states with the rows appended since, if any. */
  INCREMENTAL,
  /** Its whole result was stored. */
  HIT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
