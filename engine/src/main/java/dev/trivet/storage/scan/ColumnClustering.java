package dev.trivet.storage.scan;

import dev.trivet.columnar.Domain;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;

/** Estimates from one row group's index whether a filter on a column can exclude pages. */
public final class ColumnClustering {
  /** A column is clustered if an average page spans less than this fraction of its domain. */
  private static final double MAX_PAGE_RANGE_FRACTION = 0.5;

  private ColumnClustering() {}

  /** Returns true also if {@code store} has no section of {@code column} in {@code buckets}. */
  public static boolean isClustered(
      SectionStore store, TableVersion table, int[] buckets, int column, Domain domain) {
    for (StoredLoad load : table.loads()) {
      int storedIndex = load.columns().findIndex(column, table.types().size());
      for (int bucket : table.findStoredBuckets(load, buckets)) {
        Section section = store.findSection(load.loadId(), bucket);
        if (section != null && storedIndex != StoredColumns.ABSENT) {
          return hasNarrowPages(
              section.index().readRowGroups().getFirst().getChunk(storedIndex).bounds(), domain);
        }
      }
    }
    return true;
  }

  private static boolean hasNarrowPages(PageBounds bounds, Domain domain) {
    int pageCount = bounds.minimums().length;
    double rangeSum = 0;
    for (int page = 0; page < pageCount; page++) {
      rangeSum += (double) bounds.getMaximum(page) - (double) bounds.getMinimum(page);
    }
    double domainRange = (double) domain.maximum() - (double) domain.minimum();
    return rangeSum < MAX_PAGE_RANGE_FRACTION * pageCount * domainRange;
  }
}
