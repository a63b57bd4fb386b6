package dev.trivet.storage.table;

import java.util.Collections;
import java.util.List;

/**
 * Selects rows of a merged load by their {@link HiddenColumn#ORIGIN_ID}.
 *
 * @param loadIds in ascending order
 * @param isInclusive whether the rows of {@code loadIds} pass, or all others
 */
public record OriginFilter(List<Long> loadIds, boolean isInclusive) {
  public boolean acceptsOrigin(long originId) {
    return (Collections.binarySearch(loadIds, originId) >= 0) == isInclusive;
  }

  OriginFilter negate() {
    return new OriginFilter(loadIds, !isInclusive);
  }
}
