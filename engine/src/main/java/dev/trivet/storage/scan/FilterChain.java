package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.columnar.encoding.PageRuns;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.table.OriginFilter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies a scan's filters to pages, the most selective for its cost first, each to the survivors
 * of those before it. An optional filter that passes nearly everything is suspended, and tried
 * again later because selectivity changes along sorted data. A column of runs is tested once per
 * run.
 */
final class FilterChain {
  private static final double SUSPENSION_PASS_RATIO = 0.9;
  private static final int MIN_SUSPENSION_ROW_COUNT = 256;
  private static final int SUSPENSION_PAGE_COUNT = 24;
  private static final int REORDER_INTERVAL_PAGE_COUNT = 8;
  private static final double SMOOTHING_FACTOR = 0.25;
  private static final int MIN_ROWS_PER_TESTED_RUN = 4;

  /** The time to decode and test a column of runs, relative to a column of single rows. */
  private static final double RUN_COST = 0.35;

  private static final int[] ALL_ROWS = IntStream.range(0, ChunkEncoder.PAGE_ROW_COUNT).toArray();

  private static final class Stage {
    final ScanFilter filter;
    final int[] columns;
    final long[] minimums;
    final long[] maximums;
    final BatchGatherer gatherer;
    final boolean acceptsRuns;
    double cost = 1;
    double passRatio;
    int suspendedPageCount;

    Stage(ScanFilter filter, int[] columns) {
      this.filter = filter;
      this.columns = columns;
      minimums = new long[columns.length];
      maximums = new long[columns.length];
      gatherer = new BatchGatherer(columns.length);
      acceptsRuns = columns.length == 1 && filter.isPure();
    }

    double getDropRatioPerCost() {
      return (1 - passRatio) / cost;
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
  private final boolean isPure;
  private final int[] survivors;
  private final int[] passed;
  private final int[] runStarts;
  private int[] selection = ALL_ROWS;
  private int pageCount;

  FilterChain(ScanRequest request, List<ScanFilter> filters) {
    stages = new Stage[filters.size()];
    boolean areAllPure = true;
    for (int i = 0; i < stages.length; i++) {
      ScanFilter filter = filters.get(i);
      stages[i] = new Stage(filter, request.getTableColumns(filter.getColumnIndexes()));
      areAllPure &= filter.isPure();
    }
    isPure = areAllPure;
    boolean passesAllRows =
        stages.length == 0
            && request.table().deletionLoads().isEmpty()
            && request.table().loads().stream().allMatch(load -> load.originFilter() == null);
    survivors = new int[passesAllRows ? 0 : ChunkEncoder.PAGE_ROW_COUNT];
    passed = new int[survivors.length];
    runStarts = new int[survivors.length / MIN_ROWS_PER_TESTED_RUN];
  }

  boolean mayMatch(RowGroupView rowGroup, int page) {
    for (Stage stage : stages) {
      for (int i = 0; i < stage.columns.length; i++) {
        PageBounds bounds = rowGroup.getBounds(stage.columns[i]);
        stage.minimums[i] = bounds.getMinimum(page);
        stage.maximums[i] = bounds.getMaximum(page);
      }
      if (!stage.filter.mayMatchInBucket(
          rowGroup.getSection().location().bucket(),
          rowGroup.bucketCount,
          stage.minimums,
          stage.maximums)) {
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
      Arrays.sort(stages, Comparator.comparingDouble(stage -> -stage.getDropRatioPerCost()));
    }
    selection = ALL_ROWS;
    int count = selectOrigins(cursor);
    int deletedCount = cursor.countDeletedRows();
    if (deletedCount == 0) {
      return applyStages(cursor, count);
    }
    if (deletedCount == cursor.getRowCount()) {
      return 0;
    }
    // Whole pages filter fastest, but a deleted row must not raise an error.
    return isPure
        ? dropDeletedRows(cursor, applyStages(cursor, count))
        : applyStages(cursor, dropDeletedRows(cursor, count));
  }

  /** Applies the {@link OriginFilter} of the page's load, if it has one. */
  private int selectOrigins(PageCursor cursor) {
    int rowCount = cursor.getRowCount();
    OriginFilter filter = cursor.getRowGroup().getSection().load().originFilter();
    if (filter == null) {
      return rowCount;
    }
    int[] columns = {cursor.getRowGroup().getOriginColumn()};
    long[] originIds =
        ((LongVector) cursor.readColumns(columns, ALL_ROWS, rowCount).getColumn(0)).values();
    int count = 0;
    boolean isAccepted = false;
    for (int row = 0; row < rowCount; row++) {
      if (row == 0 || originIds[row] != originIds[row - 1]) {
        isAccepted = filter.acceptsOrigin(originIds[row]);
      }
      survivors[count] = row;
      count += isAccepted ? 1 : 0;
    }
    selection = survivors;
    return count;
  }

  private int dropDeletedRows(PageCursor cursor, int count) {
    int liveCount = cursor.selectLiveRows(selection, count, survivors);
    selection = survivors;
    return liveCount;
  }

  private int applyStages(PageCursor cursor, int selectedCount) {
    int count = selectedCount;
    for (int i = 0; i < stages.length && count > 0; i++) {
      if (stages[i].suspendedPageCount > 0) {
        stages[i].suspendedPageCount--;
      } else if (!stages[i].filter.matchesAllRows(stages[i].minimums, stages[i].maximums)) {
        int inputCount = count;
        count = applyStage(stages[i], cursor, inputCount);
        stages[i].recordResult(inputCount, count);
      }
    }
    return count;
  }

  int[] getSelection() {
    return selection;
  }

  private int applyStage(Stage stage, PageCursor cursor, int count) {
    PageRuns runs = stage.acceptsRuns ? cursor.readRuns(stage.columns[0]) : null;
    stage.cost = runs == null ? Math.max(1, stage.columns.length) : RUN_COST;
    if (runs == null || runs.count() * MIN_ROWS_PER_TESTED_RUN > count) {
      return selectRows(stage, cursor, count);
    }
    int passedRunCount = stage.filter.select(new Batch(runs.count(), runs.values()), passed);
    if (passedRunCount == 0 || passedRunCount == runs.count()) {
      return passedRunCount == 0 ? 0 : count;
    }
    return count == cursor.getRowCount()
        ? selectRuns(runs.lengths(), passedRunCount)
        : selectRows(stage, cursor, count);
  }

  /** Selects all rows of the runs in {@link #passed}. */
  private int selectRuns(long[] lengths, int passedRunCount) {
    int[] output = survivors;
    int[] starts = runStarts;
    for (int run = 0, row = 0; run <= passed[passedRunCount - 1]; run++) {
      starts[run] = row;
      row += (int) lengths[run];
    }
    int count = 0;
    for (int i = 0; i < passedRunCount; i++) {
      int length = (int) lengths[passed[i]];
      System.arraycopy(ALL_ROWS, starts[passed[i]], output, count, length);
      count += length;
    }
    selection = output;
    return count;
  }

  private int selectRows(Stage stage, PageCursor cursor, int count) {
    int[] rows = selection;
    Batch page = cursor.readColumns(stage.columns, rows, count);
    int passedCount = stage.filter.select(stage.gatherer.filter(page, rows, count), passed);
    if (passedCount < count) {
      for (int i = 0; i < passedCount; i++) {
        survivors[i] = rows[passed[i]];
      }
      selection = survivors;
    }
    return passedCount;
  }
}
