package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.slice.Restriction.Build;
import dev.trivet.execution.slice.Restriction.Target;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a region and its slices. Every worker runs it on its own pages, and derives the same plan
 * from a few reductions over a tree. The coordinator takes no part.
 */
public final class SlicePlanner {
  /** Slices start at the borders of this many equal parts of the driver's domain. */
  private static final int CELL_COUNT = 1024;

  /** All slices together may read a table this many times. */
  private static final double MAX_READ_FACTOR = 3;

  /** A page that spans more than this many median pages, and a slice, widens no range. */
  private static final double OUTLIER_SPAN_FACTOR = 4;

  private final SliceRegion region;
  private final boolean isForced;
  private final SliceScans scans;
  private final PeerMessages peers;
  private final AtomicInteger tags;
  private final PageStatistics statistics;
  private final Map<Dimension, Ranges> rangesByDimension = new HashMap<>();

  /** The columns of the probe scan that may bound a build side. */
  private final List<Dimension> probeDimensions;

  private SlicePlanner(
      SliceRegion region,
      PageStatistics statistics,
      SliceScans scans,
      PeerMessages peers,
      AtomicInteger tags) {
    this.region = region;
    this.statistics = statistics;
    this.scans = scans;
    this.peers = peers;
    this.tags = tags;
    isForced = region.tracer().isForced();
    probeDimensions = listProbeDimensions(region);
  }

  /** Returns the plan of the first of {@code regions} whose page bounds are narrow enough. */
  public static Optional<SlicePlan> planSlices(
      List<SliceRegion> regions, SliceScans scans, PeerMessages peers) {
    Map<Scan, List<Column>> columnsByScan = new LinkedHashMap<>();
    for (SliceRegion region : regions.reversed()) {
      // The probe dimensions come first among the columns of their scan.
      listProbeDimensions(region)
          .forEach(
              dimension -> addColumn(columnsByScan, region.getProbeScan(), dimension.column()));
      region
          .streamRestrictions()
          .map(Restriction::leaf)
          .forEach(leaf -> addColumn(columnsByScan, (Scan) leaf.node(), leaf.column()));
    }
    AtomicInteger tags = new AtomicInteger();
    var statistics =
        new PageStatistics(
            columnsByScan,
            scans,
            sums -> peers.reduceValues(tags.getAndIncrement(), sums, Long::sum));
    for (SliceRegion region : regions) {
      Optional<SlicePlan> plan =
          new SlicePlanner(region, statistics, scans, peers, tags).createPlan();
      if (plan.isPresent()) {
        return plan;
      }
    }
    return Optional.empty();
  }

  private static List<Dimension> listProbeDimensions(SliceRegion region) {
    return region.key() != null
        ? List.of()
        : region.builds().stream().map(build -> build.dimension().getRoot()).distinct().toList();
  }

  private static void addColumn(Map<Scan, List<Column>> columnsByScan, Scan scan, Column column) {
    List<Column> columns = columnsByScan.computeIfAbsent(scan, _ -> new ArrayList<>());
    if (!columns.contains(column)) {
      columns.add(column);
    }
  }

  private Optional<SlicePlan> createPlan() {
    SliceRegion.PartitionKey key = region.key();
    Dimension driver =
        key != null
            ? key.dimension()
            : Collections.min(
                probeDimensions,
                Comparator.comparingDouble(
                    dimension -> statistics.getMeanSpan(dimension.column())));
    double pageSpan =
        statistics.getMeanSpan(key != null ? key.rows().leaf().column() : driver.column());
    long maxCount =
        Math.min(
            SliceSizes.countSlices(statistics.getMaxRowCount(), peers.getTaskCount()),
            (long) (1 / pageSpan));
    int count = isForced ? SliceSizes.FORCED_SLICE_COUNT : (int) Math.min(CELL_COUNT, maxCount);
    long[] starts = key != null ? divideDomain(key.domain(), count) : dividePages(driver, count);
    if (!isForced && (starts.length < SliceSizes.MIN_SLICE_COUNT || hasPruningFilter())) {
      return Optional.empty();
    }
    Ranges driverRanges = new Ranges(starts.length + 1);
    for (int slice = 0; slice < starts.length; slice++) {
      driverRanges.extend(
          slice, starts[slice], slice + 1 < starts.length ? starts[slice + 1] - 1 : Long.MAX_VALUE);
    }
    rangesByDimension.put(driver, driverRanges);
    ProbeBoxes boxes = key != null ? null : createBoxes(driver, driverRanges, starts);
    boolean hasResidual = boxes != null && addResidualRanges(boxes);
    var accepted = new SlicePlan.Restrictions(new ArrayList<>(), new ArrayList<>());
    if ((key != null && !tryAccept(key.rows(), accepted))
        || !tryAccept(region.builds(), accepted)
        || accepted.rows().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
            new SlicePlan(
                region,
                boxes,
                starts.length,
                hasResidual,
                accepted,
                rangesByDimension,
                statistics.getMaxRowCount()))
        .filter(plan -> isForced || !plan.holdsLargeBucketJoin());
  }

  /** Such a filter may leave most slices empty, and the others would each run on one lane. */
  private boolean hasPruningFilter() {
    return region.getProbeScan().runtimeFilters().stream()
        .flatMap(target -> target.columns().stream())
        .anyMatch(column -> statistics.getMeanSpan(column) < 1.0 / SliceSizes.MIN_SLICE_COUNT);
  }

  private static long[] divideDomain(Domain domain, int sliceCount) {
    long length =
        Long.divideUnsigned(domain.maximum() - domain.minimum(), Math.max(2, sliceCount)) + 1;
    long count = Long.divideUnsigned(domain.maximum() - domain.minimum(), length) + 1;
    return LongStream.range(0, count)
        .map(slice -> slice == 0 ? Long.MIN_VALUE : domain.minimum() + slice * length)
        .toArray();
  }

  /** Returns the starts of up to {@code sliceCount} slices with similar numbers of pages. */
  private long[] dividePages(Dimension driver, int sliceCount) {
    PageRanges pages = statistics.getLocalPages(region.getProbeScan());
    int column = probeDimensions.indexOf(driver);
    Domain domain = pages.getDomain(column);
    long cellLength = Long.divideUnsigned(domain.maximum() - domain.minimum(), CELL_COUNT) + 1;
    long[] localCounts = new long[CELL_COUNT];
    for (int page = 0; page < pages.getPageCount(); page++) {
      long minimum = pages.getMinimum(page, column);
      long middle = minimum + ((pages.getMaximum(page, column) - minimum) >>> 1);
      localCounts[(int) Long.divideUnsigned(middle - domain.minimum(), cellLength)]++;
    }
    long[] counts = peers.reduceValues(tags.getAndIncrement(), localCounts, Long::sum);
    long totalCount = Arrays.stream(counts).sum();
    LongStream.Builder starts = LongStream.builder().add(Long.MIN_VALUE);
    long precedingCount = 0;
    long slice = 0;
    for (int cell = 0; cell < CELL_COUNT; precedingCount += counts[cell++]) {
      if (counts[cell] > 0 && precedingCount * sliceCount / totalCount > slice) {
        slice = precedingCount * sliceCount / totalCount;
        starts.add(domain.minimum() + cell * cellLength);
      }
    }
    return starts.build().toArray();
  }

  /** Bounds each probe column by the ordinary pages of each slice, and keeps the narrow ones. */
  private ProbeBoxes createBoxes(Dimension driver, Ranges driverRanges, long[] starts) {
    List<Dimension> others =
        probeDimensions.stream().filter(other -> !other.equals(driver)).toList();
    List<Ranges> otherRanges =
        others.stream().map(other -> boundPages(driver, other, starts)).toList();
    Ranges.uniteOverWorkers(otherRanges, peers, tags.getAndIncrement());
    List<Column> columns = new ArrayList<>(List.of(driver.column()));
    List<Ranges> ranges = new ArrayList<>(List.of(driverRanges));
    for (int index = 0; index < others.size(); index++) {
      Column column = others.get(index).column();
      if (isNarrow(
          otherRanges.get(index), PageRanges.findDomain(region.getProbeScan(), column), 0)) {
        columns.add(column);
        ranges.add(otherRanges.get(index));
        rangesByDimension.put(others.get(index), otherRanges.get(index));
      }
    }
    return new ProbeBoxes(region.getProbeScan(), columns, starts, ranges);
  }

  private Ranges boundPages(Dimension driver, Dimension dimension, long[] starts) {
    PageRanges pages = statistics.getLocalPages(region.getProbeScan());
    int driverColumn = probeDimensions.indexOf(driver);
    int column = probeDimensions.indexOf(dimension);
    boolean keepsOutliers = !region.tracer().choices().allows(Choice.RESIDUAL_SLICES);
    double maxDriverSpan =
        OUTLIER_SPAN_FACTOR * pages.findMedianSpan(driverColumn) + 1.0 / starts.length;
    double maxSpan = OUTLIER_SPAN_FACTOR * pages.findMedianSpan(column) + 1.0 / starts.length;
    Ranges ranges = new Ranges(starts.length + 1);
    for (int page = 0; page < pages.getPageCount(); page++) {
      if (keepsOutliers
          || (pages.getSpan(page, driverColumn) <= maxDriverSpan
              && pages.getSpan(page, column) <= maxSpan)) {
        int firstSlice = ProbeBoxes.findSlice(starts, pages.getMinimum(page, driverColumn));
        int lastSlice = ProbeBoxes.findSlice(starts, pages.getMaximum(page, driverColumn));
        for (int slice = firstSlice; slice <= lastSlice; slice++) {
          ranges.extend(slice, pages.getMinimum(page, column), pages.getMaximum(page, column));
        }
      }
    }
    return ranges;
  }

  /** Returns whether any worker has a residual row. */
  private boolean addResidualRanges(ProbeBoxes boxes) {
    Ranges presence = new Ranges(1);
    if (boxes.addResidualRows(scans)) {
      presence.extend(0, 0, 0);
    }
    List<Ranges> ranges = new ArrayList<>(boxes.ranges());
    ranges.add(presence);
    Ranges.uniteOverWorkers(ranges, peers, tags.getAndIncrement());
    return !presence.isEmpty(0);
  }

  /** Returns null if the dimension derives from a probe column whose bounds overlap widely. */
  private @Nullable Ranges findRanges(Dimension dimension) {
    Dimension.Image image = dimension.image();
    Ranges sourceRanges = image == null ? null : findRanges(image.source());
    if (image != null && sourceRanges != null && !rangesByDimension.containsKey(dimension)) {
      Ranges ranges = mapRanges(image, dimension.column(), sourceRanges);
      Ranges.uniteOverWorkers(List.of(ranges), peers, tags.getAndIncrement());
      rangesByDimension.put(dimension, ranges);
    }
    return rangesByDimension.get(dimension);
  }

  /** Reads the task's rows of the small table without its filters, which can only widen a range. */
  private Ranges mapRanges(Dimension.Image image, Column to, Ranges sourceRanges) {
    Ranges ranges = new Ranges(sourceRanges.getCount());
    try (BatchReader reader =
        scans.openReader(image.table(), List.of(image.from(), to), List.of())) {
      for (Batch batch; (batch = reader.read()) != null; ) {
        LongVector keys = (LongVector) batch.getColumn(0);
        LongVector values = (LongVector) batch.getColumn(1);
        for (int row = 0; row < batch.rowCount(); row++) {
          for (int slice = 0; slice < ranges.getCount(); slice++) {
            if (sourceRanges.contains(slice, keys.values()[row], keys.values()[row])
                && !keys.isNull(row)
                && !values.isNull(row)) {
              ranges.extend(slice, values.values()[row], values.values()[row]);
            }
          }
        }
      }
    }
    return ranges;
  }

  /**
   * Adds the builds that gain to {@code accepted}, and returns false if a required one does not.
   */
  private boolean tryAccept(List<Build> builds, SlicePlan.Restrictions accepted) {
    for (Build build : builds) {
      if (tryAccept(build.rows(), accepted)) {
        accepted.builds().add(build);
      } else if (build.isRequired()) {
        return false;
      }
    }
    return true;
  }

  /** Has no effect on {@code accepted} if it returns false. */
  private boolean tryAccept(Restriction rows, SlicePlan.Restrictions accepted) {
    Target leaf = rows.leaf();
    Ranges ranges = findRanges(leaf.dimension());
    Domain domain = PageRanges.findDomain((Scan) leaf.node(), leaf.column());
    var nested = new SlicePlan.Restrictions(new ArrayList<>(List.of(rows)), new ArrayList<>());
    if (ranges == null
        || !isNarrow(ranges, domain, statistics.getMeanSpan(leaf.column()))
        || !tryAccept(rows.builds(), nested)) {
      return false;
    }
    accepted.rows().addAll(nested.rows());
    accepted.builds().addAll(nested.builds());
    return true;
  }

  /** Returns whether the regular slices read few pages, each of {@code pageSpan}, repeatedly. */
  private boolean isNarrow(Ranges ranges, Domain domain, double pageSpan) {
    double valueCount = PageRanges.countValues(domain);
    double readFactor = 0;
    for (int slice = 0; slice < ranges.getCount() - 1; slice++) {
      readFactor += Math.max(0, (ranges.countValues(slice, domain) - 1) / valueCount + pageSpan);
    }
    return isForced || readFactor <= MAX_READ_FACTOR;
  }
}
