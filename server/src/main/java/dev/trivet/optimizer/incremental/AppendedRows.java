package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.AppendLog.Append;
import dev.trivet.catalog.AppendLog.ColumnRange;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Plans;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.OriginFilter;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Splits a table into the rows appended since a watermark and the old ones. Each part is an
 * internal table with the loads that store its rows. If compaction has put both kinds into one
 * load, an {@link OriginFilter} separates them.
 */
public final class AppendedRows {
  private final Table table;
  private final List<Append> appends;

  /** The stored loads that have appended rows, and those that have no others. */
  private final Set<Long> storedLoadIds;

  private final Set<Long> unmixedLoadIds;
  private final Map<Integer, ColumnRange> ranges = new HashMap<>();
  private final Map<Long, Table> internalTables = new HashMap<>();

  AppendedRows(Table table, List<Append> appends) {
    this.table = table;
    this.appends = appends;
    Map<Long, Long> rowCounts =
        appends.stream()
            .collect(Collectors.toMap(Append::storedLoadId, Append::rowCount, Long::sum));
    storedLoadIds = rowCounts.keySet();
    unmixedLoadIds =
        table.loads().stream()
            .filter(load -> load.rowCount() == rowCounts.getOrDefault(load.loadId(), 0L))
            .map(StoredLoad::loadId)
            .collect(Collectors.toSet());
    appends.stream()
        .flatMap(append -> append.ranges().stream())
        .collect(Collectors.groupingBy(ColumnRange::columnIndex))
        .forEach(
            (index, parts) -> {
              if (parts.size() == appends.size()) {
                ranges.put(index, combineRanges(parts));
              }
            });
  }

  /** Returns the watermarks of the tables that {@code plan} scans, in order of table id. */
  public static List<TableWatermark> listWatermarks(PlanNode plan, CatalogSnapshot snapshot) {
    return Plans.findNodes(plan, Scan.class).stream()
        .map(Scan::tableId)
        .distinct()
        .sorted()
        .map(tableId -> TableWatermark.of(snapshot.getTable(tableId)))
        .toList();
  }

  /** Returns null if the bounds of {@code column} are unknown, or if it may be NULL in new rows. */
  @Nullable ColumnRange findRange(ScanColumn column) {
    return ranges.get(column.storageIndex());
  }

  /** Returns the tables that the scans created so far read. */
  Collection<Table> getInternalTables() {
    return internalTables.values();
  }

  /**
   * Restricts {@code scan} to the appended rows. Its filter states their ranges, so that predicate
   * inference lets the scans of joined tables skip pages.
   */
  Scan selectNewRows(Scan scan, ColumnAllocator allocator) {
    List<ScanColumn> columns = new ArrayList<>(scan.columns());
    for (int index : ranges.keySet()) {
      // The ranges also skip the old pages of a merged load, which its origin filter does not.
      if (!unmixedLoadIds.containsAll(storedLoadIds)
          && columns.stream().noneMatch(column -> column.storageIndex() == index)) {
        TableLayout.ColumnLayout layout = table.layout().columns().get(index);
        columns.add(
            new ScanColumn(
                allocator.allocate(layout.name(), layout.type()),
                index,
                table.statistics().columns().get(index).domain()));
      }
    }
    List<Expression> conjuncts = new ArrayList<>();
    for (ScanColumn column : columns) {
      ColumnRange range = findRange(column);
      if (range != null) {
        conjuncts.add(createComparison(">=", column.column(), range.minimum()));
        conjuncts.add(createComparison("<=", column.column(), range.maximum()));
      }
    }
    conjuncts.addAll(Expressions.splitConjuncts(scan.filter()));
    Table part = getPart(true);
    return new Scan(
        part.id(),
        part.name(),
        columns,
        Expressions.combineConjuncts(conjuncts),
        List.of(),
        scan.outputs());
  }

  Scan selectOldRows(Scan scan) {
    Table part = getPart(false);
    return new Scan(
        part.id(), part.name(), scan.columns(), scan.filter(), List.of(), scan.outputs());
  }

  static Expression createComparison(String operator, Column column, long value) {
    // The value may come from a joined column of a wider integer type.
    DataType type = column.type().isInteger() ? DataType.BIGINT : column.type();
    return new Call(operator, List.of(column, Constant.ofLong(type, value)), DataType.BOOLEAN);
  }

  private static ColumnRange combineRanges(List<ColumnRange> parts) {
    return new ColumnRange(
        parts.getFirst().columnIndex(),
        parts.stream().mapToLong(ColumnRange::minimum).min().orElseThrow(),
        parts.stream().mapToLong(ColumnRange::maximum).max().orElseThrow(),
        parts.getFirst().previousMaximum());
  }

  private Table getPart(boolean isNew) {
    return internalTables.computeIfAbsent(
        -2 * table.id() - (isNew ? 0 : 1), tableId -> createPart(tableId, isNew));
  }

  private Table createPart(long tableId, boolean isNew) {
    Table part =
        isNew
            ? table.selectLoads(
                tableId,
                " (new rows)",
                load -> storedLoadIds.contains(load.loadId()),
                estimateNewRows())
            : table.selectLoads(
                tableId,
                " (old rows)",
                load -> !unmixedLoadIds.contains(load.loadId()),
                table.statistics());
    OriginFilter filter =
        new OriginFilter(appends.stream().map(Append::loadId).sorted().toList(), isNew);
    return part.mapStoredLoads(
        load ->
            storedLoadIds.contains(load.loadId()) && !unmixedLoadIds.contains(load.loadId())
                ? load.withOriginFilter(filter)
                : load);
  }

  /** Returns statistics whose sample is uniform in {@code ranges}, and so passes their filters. */
  private TableStatistics estimateNewRows() {
    TableStatistics statistics =
        table.statistics().scaleRows(appends.stream().mapToLong(Append::rowCount).sum());
    Batch sample = statistics.decodeSample();
    Vector[] vectors = sample.columns().clone();
    for (ColumnRange range : ranges.values()) {
      double step = ((double) range.maximum() - (double) range.minimum() + 1) / sample.rowCount();
      long[] values = new long[sample.rowCount()];
      Arrays.setAll(values, row -> range.minimum() + (long) (row * step));
      vectors[range.columnIndex()] = new LongVector(values, null);
    }
    return new TableStatistics(
        statistics.types(),
        statistics.rowCount(),
        statistics.columns(),
        statistics.distinctKeys(),
        new Bytes(BatchCodec.encode(statistics.types(), new Batch(sample.rowCount(), vectors))));
  }
}
