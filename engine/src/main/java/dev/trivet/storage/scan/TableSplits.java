package dev.trivet.storage.scan;

import dev.trivet.plan.Split.TableSplit;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lists the splits of a stored table: small buckets are grouped, and large ones divided. */
public final class TableSplits {
  private TableSplits() {}

  /** See {@link SplitSource#listSplits}. It reads no file, and keeps the order of the buckets. */
  public static List<TableSplit> listSplits(
      SectionStore store, TableVersion table, int[] buckets, long targetRowCount) {
    long[] rowCounts = estimateRowCounts(store, table, buckets, targetRowCount);
    List<TableSplit> splits = new ArrayList<>();
    int end;
    for (int start = 0; start < buckets.length; start = end) {
      long rowCount = rowCounts[start];
      for (end = start + 1;
          end < buckets.length && rowCount + rowCounts[end] <= targetRowCount;
          end++) {
        rowCount += rowCounts[end];
      }
      int[] group = Arrays.copyOfRange(buckets, start, end);
      int partCount = Math.toIntExact(Math.max(1, Math.ceilDiv(rowCount, targetRowCount)));
      for (int partIndex = 0; partIndex < partCount; partIndex++) {
        splits.add(new TableSplit(group, partIndex, partCount));
      }
    }
    return splits;
  }

  /** Loads that are smaller than a split are taken to be spread evenly over all buckets. */
  private static long[] estimateRowCounts(
      SectionStore store, TableVersion table, int[] buckets, long targetRowCount) {
    long[] rowCounts = new long[buckets.length];
    long evenRowCount = 0;
    for (StoredLoad load : table.loads()) {
      if (load.rowCount() <= targetRowCount) {
        evenRowCount += load.rowCount();
        continue;
      }
      for (int index = 0; index < buckets.length; index++) {
        for (int bucket : table.findStoredBuckets(load, new int[] {buckets[index]})) {
          rowCounts[index] += estimateSectionRowCount(store, load, bucket);
        }
      }
    }
    for (int index = 0; index < buckets.length; index++) {
      rowCounts[index] += evenRowCount / table.bucketCount();
    }
    return rowCounts;
  }

  private static long estimateSectionRowCount(SectionStore store, StoredLoad load, int bucket) {
    Section section = store.findSection(load.loadId(), bucket);
    return section == null
        ? load.rowCount() / load.buckets().size()
        : section.index().readRowGroups().stream().mapToLong(RowGroupIndex::getRowCount).sum();
  }
}
