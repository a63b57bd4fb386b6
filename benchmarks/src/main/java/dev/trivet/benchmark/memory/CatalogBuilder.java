package dev.trivet.benchmark.memory;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LabeledRows;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.Vector;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.StatisticsCollector;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a catalog in this process, by the entries that a cluster would commit. */
public final class CatalogBuilder {
  private static final int BUCKET_COUNT = 32;
  private static final int ROW_COUNT = 1000;

  /** Nearly the most that a domain lists, which is the largest form of a column's statistics. */
  private static final int DISTINCT_TEXT_COUNT = 250;

  private static final int LOADS_PER_MERGE = 8;
  private static final int LOADS_PER_RELEASE = 32;
  private static final long LOAD_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(30);
  static final ReplicaMap REPLICAS =
      ReplicaMap.of(1, Collections.nCopies(BUCKET_COUNT, List.of("worker-0", "worker-1")));

  /** A table's layout, and the encoded statistics of one of its loads. */
  public record TableShape(TableLayout layout, Bytes statistics) {
    /** Every second column is text. */
    public static TableShape create(int columnCount) {
      SplittableRandom random = new SplittableRandom(columnCount);
      List<TableLayout.ColumnLayout> columns = new ArrayList<>();
      Vector[] vectors = new Vector[columnCount];
      for (int index = 0; index < columnCount; index++) {
        boolean isText = index % 2 == 1;
        DataType type = isText ? DataType.TEXT : DataType.BIGINT;
        columns.add(new TableLayout.ColumnLayout("attribute_" + index, type, false));
        vectors[index] =
            isText
                ? generateTexts(index)
                : new LongVector(random.longs(ROW_COUNT, 0, ROW_COUNT).toArray(), null);
      }
      TableLayout layout = TableLayout.of(columns, TableLayout.Distribution.RANDOM, List.of());
      return new TableShape(
          layout, new Bytes(Serialization.toBytes(collectStatistics(layout.getTypes(), vectors))));
    }
  }

  private CatalogState state = CatalogState.EMPTY;
  private long nowMicros = TimeUnit.DAYS.toMicros(20_000);
  private long lastId = CatalogHistory.MIN_ID_OFFSET;
  private long applyNanos;

  public CatalogState getState() {
    return state;
  }

  /** Returns the total time that the state machine has taken. */
  public long getApplyNanos() {
    return applyNanos;
  }

  /** Creates a table with one load, and returns its id. */
  public long createTable(String name, TableShape shape) {
    long tableId = ++lastId;
    commitChanges(
        new Change.CreateTable(tableId, name, copyValue(shape.layout, TableLayout.class)),
        createLoad(
            tableId,
            name,
            null,
            Serialization.fromBytes(shape.statistics.data(), TableStatistics.class)));
    return tableId;
  }

  /** Creates a view of {@code inputName}, and returns its id. */
  public long createView(String name, String inputName, long inputId) {
    long viewId = ++lastId;
    commitChanges(
        new Change.CreateView(
            new View(
                viewId,
                name,
                ObjectProperties.LEGACY,
                "SELECT attribute_0 FROM " + inputName,
                List.of("attribute_0"),
                List.of(inputName, "public\0" + inputName),
                List.of(inputId, inputId),
                null,
                Map.of(),
                0),
            false));
    return viewId;
  }

  /** Commits one labeled load, 30 s after the previous one, and the maintenance that follows. */
  public void commitLabeledLoad(String tableName, TableStatistics statistics) {
    nowMicros += LOAD_INTERVAL_MICROS;
    Table table = Objects.requireNonNull(state.tables().get(tableName));
    int labelCount = state.labels().size();
    String label = tableName + "/" + Retention.toInstant(nowMicros);
    RowChecksum checksum =
        RowChecksum.create(
            statistics.rowCount(), new MultisetHash.Sums(labelCount, -labelCount), false);
    commitChanges(
        new Change.VerifyLabel(new LabeledRows(label, table.id(), tableName, checksum), false),
        createLoad(table.id(), tableName, label, statistics));
    if (table.loads().size() >= LOADS_PER_MERGE) {
      commitChanges(
          new Change.CompactLoads(
              table.id(),
              table.loads().stream().map(StoredLoad::loadId).toList(),
              createStoredLoad(table.getRowCount()),
              REPLICAS,
              List.of()));
    }
    if (labelCount % LOADS_PER_RELEASE == 0) {
      commitChanges(
          new Change.ReleaseHistory(Retention.computeExpiryMicros(state, nowMicros), Map.of()));
    }
  }

  long createId() {
    return ++lastId;
  }

  long getNowMicros() {
    return nowMicros;
  }

  public void commitChanges(Change... changes) {
    long startNanos = System.nanoTime();
    state = state.applyEntry(CatalogHistory.MIN_ID_OFFSET, nowMicros, List.of(changes));
    applyNanos += System.nanoTime() - startNanos;
  }

  /** Returns the statistics of a load of one row. */
  public static TableStatistics createRowStatistics() {
    StatisticsCollector collector = new StatisticsCollector(List.of(DataType.BIGINT));
    collector.add(new Batch(1, new LongVector(new long[] {1}, null)), null);
    return collector.build();
  }

  Change createLoad(
      long tableId, String tableName, @Nullable String label, TableStatistics statistics) {
    StoredLoad load = createStoredLoad(statistics.rowCount());
    LoadRecord record =
        new LoadRecord(
            load.loadId(),
            tableId,
            tableName,
            label,
            "coordinator-0",
            TimeUnit.MICROSECONDS.toMillis(nowMicros),
            false,
            false,
            LoadRecord.State.RUNNING,
            0);
    return new Change.CommitLoads(
        List.of(record),
        List.of(label == null ? load : load.withColumns(StoredColumns.LABELED)),
        List.of(REPLICAS),
        statistics);
  }

  StoredLoad createStoredLoad(long rowCount) {
    return new StoredLoad(
        ++lastId,
        rowCount,
        BucketSet.of(IntStream.range(0, BUCKET_COUNT)),
        REPLICAS.id(),
        rowCount);
  }

  /** A decoded entry shares no object with another. */
  private static <T> T copyValue(T value, Class<T> type) {
    return Serialization.fromBytes(Serialization.toBytes(value), type);
  }

  private static Vector generateTexts(int columnIndex) {
    BytesVectorBuilder texts = new BytesVectorBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      texts.append(
          Bytes.of("answer " + columnIndex + " option number " + row % DISTINCT_TEXT_COUNT).data());
    }
    return texts.build();
  }

  private static TableStatistics collectStatistics(List<DataType> types, Vector[] vectors) {
    StatisticsCollector collector = new StatisticsCollector(types);
    collector.add(new Batch(ROW_COUNT, vectors), null);
    TableStatistics written = collector.build();
    List<ColumnStatistics> columns = new ArrayList<>();
    for (int index = 0; index < vectors.length; index++) {
      ColumnStatistics column = written.columns().get(index);
      columns.add(
          new ColumnStatistics(
              ObservedDomain.compute(types.get(index), vectors[index], ROW_COUNT).domain(),
              column.nullCount(),
              column.distinct(),
              column.frequentValues(),
              column.valueBytes(),
              column.storedBytes(),
              null));
    }
    return new TableStatistics(types, ROW_COUNT, columns, written.distinctKeys(), written.sample());
  }
}
