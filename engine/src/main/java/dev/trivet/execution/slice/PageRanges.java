package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.scan.ScanFilter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The bounds of some columns in each of a task's pages of a scan. They come from the indexes. */
final class PageRanges implements ScanFilter {
  private final int[] columnIndexes;
  private final List<Domain> domains;
  private long[] bounds = new long[1024];
  private int pageCount;

  private PageRanges(Scan scan, List<Column> columns) {
    columnIndexes = Column.findIndexes(columns, listColumns(scan));
    domains = columns.stream().map(column -> findDomain(scan, column)).toList();
  }

  static PageRanges collect(SliceScans scans, Scan scan, List<Column> columns) {
    var ranges = new PageRanges(scan, columns);
    scans.visitPages(scan, ranges);
    return ranges;
  }

  static List<Column> listColumns(Scan scan) {
    return scan.columns().stream().map(ScanColumn::column).toList();
  }

  static Domain findDomain(Scan scan, Column column) {
    return scan.columns().get(column.findIndex(listColumns(scan))).domain();
  }

  static double countValues(Domain domain) {
    return (double) domain.maximum() - (double) domain.minimum() + 1;
  }

  int getPageCount() {
    return pageCount;
  }

  Domain getDomain(int column) {
    return domains.get(column);
  }

  long getMinimum(int page, int column) {
    return bounds[2 * (page * columnIndexes.length + column)];
  }

  long getMaximum(int page, int column) {
    return bounds[2 * (page * columnIndexes.length + column) + 1];
  }

  /** Returns the fraction of the column's domain that a page spans. */
  double getSpan(int page, int column) {
    return ((double) getMaximum(page, column) - (double) getMinimum(page, column) + 1)
        / countValues(domains.get(column));
  }

  double sumSpans(int column) {
    return IntStream.range(0, pageCount).mapToDouble(page -> getSpan(page, column)).sum();
  }

  /** Returns the median of {@link #getSpan} in a sample of the pages, or 0 without pages. */
  double findMedianSpan(int column) {
    int sampleCount = Math.min(pageCount, 255);
    double[] spans = new double[sampleCount];
    Arrays.setAll(spans, index -> getSpan((int) ((long) index * pageCount / sampleCount), column));
    Arrays.sort(spans);
    return sampleCount == 0 ? 0 : spans[sampleCount / 2];
  }

  @Override
  public int[] getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    int offset = 2 * pageCount++ * columnIndexes.length;
    if (offset + 2 * columnIndexes.length > bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    for (int column = 0; column < columnIndexes.length; column++) {
      Domain domain = domains.get(column);
      bounds[offset++] = Math.clamp(minimums[column], domain.minimum(), domain.maximum());
      bounds[offset++] = Math.clamp(maximums[column], domain.minimum(), domain.maximum());
    }
    return false;
  }

  @Override
  public int select(Batch columns, int[] selection) {
    throw new IllegalStateException("a scan read a page that its last filter excluded");
  }
}
