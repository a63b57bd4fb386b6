package dev.trivet.execution.slice;

import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import org.jspecify.annotations.Nullable;

/**
 * A value that has a range in each slice.
 *
 * @param image null for a column that the slices divide or bound directly
 */
record Dimension(Column column, @Nullable Image image) {
  /**
   * The origin of a dimension whose range covers the rows of a small {@code table} in which {@code
   * from} is within the range of {@code source}.
   */
  record Image(Dimension source, Scan table, Column from) {}

  Dimension getRoot() {
    return image == null ? this : image.source.getRoot();
  }
}
