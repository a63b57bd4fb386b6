package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.encoding.ChunkEncoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies a scan's filters to pages, the most selective first, each to the survivors of those
 * before it. An optional filter that passes nearly everything is suspended, and tried again later
 * because selectivity changes along sorted data.
 */
final class FilterChain {
  private static final double SUSPENSION_PASS_RATIO = 0.9;
  private static final int MIN_SUSPENSION_ROW_COUNT = 256;
  private static final int SUSPENSION_PAGE_COUNT = 24;
  private static final int REORDER_INTERVAL_PAGE_COUNT = 8;
  private static final double SMOOTHING_FACTOR = 0.25;
  private static final int[] ALL_ROWS = IntStream.range(0, ChunkEncoder.PAGE_ROW_COUNT).toArray();

  private static final class Stage {
    final ScanFilter filter;
    final int[] columns;
    final long[] minimums;
    final long[] maximums;
    final BatchGatherer gatherer;
    double passRatio;
    int suspendedPageCount;

    Stage(ScanFilter filter, int[] columns) {
      this.filter = filter;
      this.columns = columns;
      minimums = new long[columns.length];
      maximums = new long[columns.length];
      gatherer = new BatchGatherer(columns.length);
    }

    void recordResult(int inputCount, int passedCount) {
      double ratio = (double) passedCount / inputCount;
      passRatio += SMOOTHING_FACTOR * (ratio - passRatio);
      if (filter.isOptional()
          && ratio > SUSPENSION_PASS_RATIO
          && inputCount >= MIN_SUSPENSION_ROW_COUNT) {
        suspendedPageCount = SUSPENSION_PAGE_COUNT;
      }
    }
  }

  private final Stage[] stages;
  private final int[] survivors;
  private final int[] passed;
  private int[] selection = ALL_ROWS;
  private int pageCount;

  FilterChain(ScanRequest request, List<ScanFilter> filters) {
    stages =
        filters.stream()
            .map(filter -> new Stage(filter, request.getTableColumns(filter.getColumnIndexes())))
            .toArray(Stage[]::new);
    survivors = new int[stages.length == 0 ? 0 : ChunkEncoder.PAGE_ROW_COUNT];
    passed = new int[survivors.length];
  }

  boolean mayMatch(RowGroupIndex rowGroup, int page) {
    for (Stage stage : stages) {
      for (int i = 0; i < stage.columns.length; i++) {
        PageBounds bounds = rowGroup.getChunk(stage.columns[i]).bounds();
        stage.minimums[i] = bounds.getMinimum(page);
        stage.maximums[i] = bounds.getMaximum(page);
      }
      if (!stage.filter.mayMatch(stage.minimums, stage.maximums)) {
        return false;
      }
    }
    return true;
  }

  /** Returns how many rows of the cursor's page pass; {@link #getSelection} lists them. */
  int select(PageCursor cursor) {
    if (!mayMatch(cursor.getRowGroup(), cursor.getPage())) {
      return 0;
    }
    if (++pageCount % REORDER_INTERVAL_PAGE_COUNT == 0) {
      Arrays.sort(stages, Comparator.comparingDouble(stage -> stage.passRatio));
    }
    selection = ALL_ROWS;
    int count = cursor.getRowCount();
    for (int i = 0; i < stages.length && count > 0; i++) {
      if (stages[i].suspendedPageCount > 0) {
        stages[i].suspendedPageCount--;
      } else {
        count =
            applyStage(stages[i], cursor.readColumns(stages[i].columns, selection, count), count);
      }
    }
    return count;
  }

  int[] getSelection() {
    return selection;
  }

  private int applyStage(Stage stage, Batch page, int count) {
    int[] rows = selection;
    int passedCount = stage.filter.select(stage.gatherer.filter(page, rows, count), passed);
    stage.recordResult(count, passedCount);
    if (passedCount < count) {
      for (int i = 0; i < passedCount; i++) {
        survivors[i] = rows[passed[i]];
      }
      selection = survivors;
    }
    return passedCount;
  }
}
