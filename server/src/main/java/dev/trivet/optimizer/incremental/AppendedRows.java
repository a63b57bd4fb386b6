package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.AppendLog.Append;
import dev.trivet.catalog.AppendLog.ColumnRange;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Plans;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StoredLoad;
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
 * load, a filter on {@link HiddenColumn#ORIGIN_ID} separates them.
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
    List<ScanColumn> columns = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    if (hasMixedLoad()) {
      columns.add(createOriginColumn(allocator));
      conjuncts.add(createOriginTest(columns.getFirst()));
    }
    for (ScanColumn column : scan.columns()) {
      columns.add(column);
      ColumnRange range = findRange(column);
      if (range != null) {
        conjuncts.add(createComparison(">=", column.column(), range.minimum()));
        conjuncts.add(createComparison("<=", column.column(), range.maximum()));
      }
    }
    return restrictScan(
        scan,
        internalTables.computeIfAbsent(-2 * table.id(), this::createNewTable),
        columns,
        conjuncts);
  }

  Scan selectOldRows(Scan scan, ColumnAllocator allocator) {
    List<ScanColumn> columns = new ArrayList<>(scan.columns());
    List<Expression> conjuncts = new ArrayList<>();
    if (hasMixedLoad()) {
      columns.add(createOriginColumn(allocator));
      conjuncts.add(
          new Call("not", List.of(createOriginTest(columns.getLast())), DataType.BOOLEAN));
    }
    return restrictScan(
        scan,
        internalTables.computeIfAbsent(-2 * table.id() - 1, this::createOldTable),
        columns,
        conjuncts);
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

  private static Scan restrictScan(
      Scan scan, Table part, List<ScanColumn> columns, List<Expression> conjuncts) {
    Expression filter =
        Expressions.combineConjuncts(
            PlanNodes.concat(conjuncts, Expressions.splitConjuncts(scan.filter())));
    return new Scan(part.id(), part.name(), columns, filter, List.of(), scan.outputs());
  }

  private boolean hasMixedLoad() {
    return !unmixedLoadIds.containsAll(storedLoadIds);
  }

  private int getOriginIndex() {
    return table.layout().columns().size() + HiddenColumn.STORED_COUNT - 1;
  }

  private ScanColumn createOriginColumn(ColumnAllocator allocator) {
    Column column = allocator.allocate(HiddenColumn.ORIGIN_ID.getLayout().name(), DataType.BIGINT);
    return new ScanColumn(column, getOriginIndex(), Domain.ANY.withNullable(false));
  }

  private Expression createOriginTest(ScanColumn origin) {
    return new InList(
        origin.column(),
        appends.stream().map(append -> Constant.ofLong(DataType.BIGINT, append.loadId())).toList());
  }

  private Table createNewTable(long tableId) {
    long originId = appends.getFirst().loadId();
    TableStatistics statistics =
        replaceSampleValues(
                PlanNodes.concat(
                    ranges.values(),
                    List.of(new ColumnRange(getOriginIndex(), originId, originId, 0))))
            .scaleRows(appends.stream().mapToLong(Append::rowCount).sum());
    return table.selectLoads(
        tableId, " (new rows)", load -> storedLoadIds.contains(load.loadId()), statistics);
  }

  private Table createOldTable(long tableId) {
    TableStatistics statistics =
        hasMixedLoad()
            ? replaceSampleValues(List.of(new ColumnRange(getOriginIndex(), 0, 0, 0)))
            : table.statistics();
    return table.selectLoads(
        tableId, " (old rows)", load -> !unmixedLoadIds.contains(load.loadId()), statistics);
  }

  /**
   * Returns statistics whose sample is uniform in {@code newRanges}, and so passes their filters.
   */
  private TableStatistics replaceSampleValues(List<ColumnRange> newRanges) {
    TableStatistics statistics = table.statistics().withHiddenColumns(appends.size());
    Batch sample = statistics.decodeSample();
    Vector[] vectors = sample.columns().clone();
    for (ColumnRange range : newRanges) {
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
