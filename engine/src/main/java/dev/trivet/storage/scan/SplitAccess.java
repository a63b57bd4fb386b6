package dev.trivet.storage.scan;

import dev.trivet.plan.SplitOrigin;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How a scan reads splits that can move between workers.
 *
 * @param claims is asked with a split's index before each of its row groups is started. It returns
 *     false for a split that another worker has taken, and the same on every call for one index.
 *     Null if the scan reads all its splits, in any order.
 * @param origin null unless the splits come from another worker
 */
public record SplitAccess(@Nullable IntPredicate claims, @Nullable SplitOrigin origin) {
  public static final SplitAccess FIXED = new SplitAccess(null, null);

  boolean readsPeerCache() {
    return origin != null && origin.isCached();
  }
}
