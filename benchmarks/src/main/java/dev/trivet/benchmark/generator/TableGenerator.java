package dev.trivet.benchmark.generator;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.LoadResult;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.ObjLongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Generates one table. Each id of {@link #getIds} gives its rows independently of the others, and
 * the ids of a table with dates or weeks are in their order.
 */
public final class TableGenerator {
  private static final Pattern COLUMN =
      Pattern.compile("(\\w+) (\\w+)(?:\\((\\d+),(\\d+)\\))?(?: NOT NULL)?");

  /** The loader's threads take splits of this size in turn, so they end together. */
  private static final int ROWS_PER_SPLIT = 250_000;

  private static final Set<String> SHELF_TABLES = Set.of("store_prices", "inventory");

  private record Source(long idCount, double rowsPerId, ObjLongConsumer<SiltmarkRows> addRows) {}

  private final Siltmark siltmark;
  private final Table table;
  private final Source source;
  private final boolean repeatsBaskets;
  private final BucketRange buckets;
  private final List<MatchResult> columns;

  public TableGenerator(Siltmark siltmark, Table table) {
    this(siltmark, table, false, BucketRange.ALL);
  }

  private TableGenerator(
      Siltmark siltmark, Table table, boolean repeatsBaskets, BucketRange buckets) {
    this.buckets = buckets;
    this.siltmark = siltmark;
    this.table = table;
    this.repeatsBaskets = repeatsBaskets;
    source = findSource(siltmark, table.name());
    columns = COLUMN.matcher(table.columns()).results().toList();
  }

  /** Returns a generator of the same rows under the basket ids of new sales. */
  public TableGenerator withRepeatedBaskets() {
    return new TableGenerator(siltmark, table, true, buckets);
  }

  /** Returns a generator that omits the rows of all other buckets. */
  TableGenerator withBuckets(BucketRange newBuckets) {
    return new TableGenerator(siltmark, table, repeatsBaskets, newBuckets);
  }

  public String getTableName() {
    return table.name();
  }

  public List<String> getColumnNames() {
    return columns.stream().map(column -> column.group(1)).toList();
  }

  public List<DataType> getColumnTypes() {
    return columns.stream().map(TableGenerator::parseType).toList();
  }

  public IdRange getIds() {
    return new IdRange(0, source.idCount);
  }

  public long estimateRowCount(IdRange ids) {
    return Math.round(ids.getSize() * source.rowsPerId * buckets.getFraction());
  }

  /** Divides {@code ids} into the fewest equal ranges of at most about {@code maxRowCount} rows. */
  public List<IdRange> splitIds(IdRange ids, long maxRowCount) {
    return ids.splitEvenly(
        Math.toIntExact(Math.max(1, Math.ceilDiv(estimateRowCount(ids), maxRowCount))));
  }

  public BatchReader openReader(IdRange ids) {
    RowBuffer buffer = new RowBuffer(columns.size());
    SiltmarkRows rows = new SiltmarkRows(siltmark, buffer, repeatsBaskets);
    IdSelector selector =
        new IdSelector(ids, buckets, SHELF_TABLES.contains(table.name()) ? siltmark : null);
    return () -> {
      for (long id;
          buffer.getRowCount() <= RowBuffer.ROW_CAPACITY - Baskets.MAX_LINE_COUNT
              && (id = selector.takeId()) != IdSelector.END; ) {
        source.addRows.accept(rows, id);
      }
      return buffer.getRowCount() == 0 ? null : buffer.takeBatch();
    };
  }

  /** Sends the rows of {@code ids} to the cluster at {@code url}, as one load. */
  public LoadResult loadRows(String url, IdRange ids, @Nullable String label, int threadCount) {
    return FileLoader.loadBatches(
        new LoadRequest(
            url, table.name(), List.of(), label, false, FileOptions.DEFAULT, threadCount),
        getColumnTypes(),
        splitIds(ids, ROWS_PER_SPLIT).stream()
            .<Callable<BatchReader>>map(split -> () -> openReader(split))
            .toList());
  }

  private static DataType parseType(MatchResult column) {
    return column.group(3) == null
        ? DataType.of(DataType.Kind.valueOf(column.group(2)))
        : DataType.decimal(Integer.parseInt(column.group(3)), Integer.parseInt(column.group(4)));
  }

  private static Source findSource(Siltmark siltmark, String tableName) {
    long basketCount = siltmark.baskets.count;
    return switch (tableName) {
      case "calendar" -> new Source(Calendar.DAY_COUNT, 1, SiltmarkRows::addDay);
      case "categories" -> new Source(Products.CATEGORY_COUNT, 1, SiltmarkRows::addCategory);
      case "stores" -> new Source(siltmark.stores.count, 1, SiltmarkRows::addStore);
      case "suppliers" -> new Source(siltmark.suppliers.count, 1, SiltmarkRows::addSupplier);
      case "products" -> new Source(siltmark.products.count, 1, SiltmarkRows::addProduct);
      case "promotions" -> new Source(siltmark.promotions.count, 1, SiltmarkRows::addPromotion);
      case "customers" -> new Source(siltmark.customers.count, 1, SiltmarkRows::addCustomer);
      case "lots" -> new Source(siltmark.lots.count, 1, SiltmarkRows::addLot);
      case "store_prices" -> new Source(siltmark.shelves.count, 1, SiltmarkRows::addStorePrice);
      case "inventory" -> new Source(siltmark.shelves.count, 0.95, SiltmarkRows::addInventory);
      case "baskets" -> new Source(basketCount, 1, SiltmarkRows::addBasket);
      case "sales" -> new Source(basketCount, Baskets.MEAN_LINE_COUNT, SiltmarkRows::addSales);
      case "returns" ->
          new Source(
              basketCount,
              Baskets.MEAN_LINE_COUNT * Sales.RETURNED_FRACTION,
              SiltmarkRows::addReturns);
      default -> throw new IllegalArgumentException("Siltmark has no table " + tableName);
    };
  }
}
