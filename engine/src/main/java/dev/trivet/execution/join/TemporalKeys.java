package dev.trivet.execution.join;

import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the probe keys that are a time or an attribute of one, such as a week from a date
 * dimension. Sections are sorted by time, so such a key is likely to change rarely.
 */
final class TemporalKeys {
  private TemporalKeys() {}

  /**
   * Returns a flag for each key of {@code join}. A single key has no order to choose, and is not
   * flagged.
   */
  static boolean[] flagKeys(Join join) {
    boolean[] flags = new boolean[join.keys().size()];
    if (flags.length < 2) {
      return flags;
    }
    Set<Column> attributes = new HashSet<>();
    for (Join earlier : Plans.findNodes(join.left(), Join.class)) {
      if (earlier.keys().size() == 1 && isTemporal(earlier.keys().getFirst().left())) {
        attributes.addAll(earlier.right().outputs());
      }
    }
    for (int key = 0; key < flags.length; key++) {
      Column column = join.keys().get(key).left();
      flags[key] = isTemporal(column) || attributes.contains(column);
    }
    return flags;
  }

  private static boolean isTemporal(Column column) {
    return switch (column.type().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }
}
