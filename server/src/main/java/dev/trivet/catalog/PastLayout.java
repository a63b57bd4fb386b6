package dev.trivet.catalog;

import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.TableLayout;
import java.util.List;

/**
 * How a table stored its rows until a change of a type or of the distribution. That change removed
 * all loads, so the retained loads of any one time have one layout.
 *
 * @param layout has the table's current columns, with their earlier types; its names are not used
 * @param statistics of the rows that were stored in it
 * @param endMicros the time of the change
 */
public record PastLayout(TableLayout layout, TableStatistics statistics, long endMicros) {
  /** See {@link ColumnEdits#selectLayout}. */
  PastLayout selectColumns(TableLayout current, List<Integer> oldIndexes) {
    TableLayout selected = ColumnEdits.selectLayout(layout, current.columns(), oldIndexes);
    return new PastLayout(
        selected, statistics.selectColumns(selected.getTypes(), oldIndexes), endMicros);
  }

  PastLayout withStatistics(TableStatistics newStatistics) {
    return new PastLayout(layout, newStatistics, endMicros);
  }
}
