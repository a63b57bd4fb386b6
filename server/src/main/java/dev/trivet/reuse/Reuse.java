package dev.trivet.reuse;

import java.util.Locale;

/** What the result cache has contributed to a query. */
public enum Reuse {
  /** The query read its tables in full. */
  MISS,
  /** It merged stored states with the rows appended since, if any. */
  INCREMENTAL,
  /** Its whole result was stored. */
  HIT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
