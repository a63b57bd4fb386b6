package dev.trivet.execution.slice;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** How narrow the pages of some columns are, over all workers. */
final class PageStatistics {
  /** The unit of a span in a reduction. */
  private static final double SPAN_SCALE = 1 << 24;

  private final Map<Scan, PageRanges> localPages = new HashMap<>();
  private final Map<Column, Double> meanSpans = new HashMap<>();
  private long maxRowCount;

  /** Reads the page indexes of {@code columnsByScan}, which has the same order on all workers. */
  PageStatistics(
      Map<Scan, List<Column>> columnsByScan, SliceScans scans, UnaryOperator<long[]> summer) {
    LongStream.Builder sums = LongStream.builder();
    columnsByScan.forEach(
        (scan, columns) -> {
          PageRanges pages = PageRanges.collect(scans, scan, columns);
          localPages.put(scan, pages);
          sums.add(pages.getPageCount());
          for (int column = 0; column < columns.size(); column++) {
            sums.add((long) (pages.sumSpans(column) * SPAN_SCALE));
          }
        });
    long[] totals = summer.apply(sums.build().toArray());
    int index = 0;
    for (List<Column> columns : columnsByScan.values()) {
      long pageCount = totals[index++];
      maxRowCount = Math.max(maxRowCount, pageCount * ChunkEncoder.PAGE_ROW_COUNT);
      for (Column column : columns) {
        meanSpans.put(column, totals[index++] / SPAN_SCALE / Math.max(1, pageCount));
      }
    }
  }

  PageRanges getLocalPages(Scan scan) {
    return requireNonNull(localPages.get(scan));
  }

  /** Returns the fraction of its domain that a page of {@code column} spans, or 1 if unknown. */
  double getMeanSpan(Column column) {
    return meanSpans.getOrDefault(column, 1.0);
  }

  /** Returns the rows of the largest scan, without the pages that its predicate excludes. */
  long getMaxRowCount() {
    return maxRowCount;
  }
}
