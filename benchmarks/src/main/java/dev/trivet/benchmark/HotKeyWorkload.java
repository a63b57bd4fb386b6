package dev.trivet.benchmark;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Joins orders to too many items to replicate, by an integer, a string and a two-column key. Each
 * order has every key twice: evenly spread, and with one value in 30% of the rows. The queries come
 * in pairs, first the even form and then the hot one.
 */
public record HotKeyWorkload(double scaleFactor) implements Workload {
  private static final long ORDERS_PER_SCALE_FACTOR = 3_000_000;
  private static final int ORDERS_PER_ITEM = 10;
  private static final int ORDERS_PER_SLICE = 4_000_000;
  private static final int HOT_PERCENT = 30;
  private static final String KEY_COLUMNS =
      "%1$s_id BIGINT NOT NULL, %1$s_code VARCHAR NOT NULL, %1$s_aisle INTEGER NOT NULL, %1$s_slot INTEGER NOT NULL";
  private static final String KEY_VALUES =
      "%1$s_id, 'item-' || %1$s_id AS %1$s_code, (%1$s_id // 1000)::INTEGER AS %1$s_aisle, (%1$s_id %% 1000)::INTEGER AS %1$s_slot";

  @Override
  public String getDatasetName() {
    return "hot-key-sf" + Dataset.formatScaleFactor(scaleFactor);
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "orders",
            KEY_COLUMNS.formatted("even")
                + ", "
                + KEY_COLUMNS.formatted("hot")
                + ", quantity INTEGER NOT NULL",
            "RANDOMLY"),
        new Table("items", KEY_COLUMNS.formatted("item") + ", price INTEGER NOT NULL", "RANDOMLY"));
  }

  @Override
  public List<Query> getQueries() {
    return Stream.of(
            createQueries("integer", "%s_id = item_id"),
            createQueries("string", "%s_code = item_code"),
            createQueries("composite", "%1$s_aisle = item_aisle AND %1$s_slot = item_slot"))
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public int getSliceCount(Table table) {
    return table.name().equals("orders")
        ? (int) Math.ceilDiv(getOrderCount(), ORDERS_PER_SLICE)
        : 1;
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    long itemCount = Math.ceilDiv(getOrderCount(), ORDERS_PER_ITEM);
    long start = (long) sliceIndex * ORDERS_PER_SLICE;
    Jdbc.execute(
        duckDb,
        """
        CREATE VIEW items AS SELECT %s, (item_id %% 97)::INTEGER AS price FROM range(%d) t(item_id);
        CREATE VIEW orders AS SELECT %s, %s, (range %% 7)::INTEGER AS quantity FROM (
          SELECT range, (hash(range) %% %2$d)::BIGINT AS even_id,
            CASE WHEN hash(-range) %% 100 < %5$d THEN 0 ELSE even_id END AS hot_id FROM range(%6$d, %7$d))"""
            .formatted(
                KEY_VALUES.formatted("item"),
                itemCount,
                KEY_VALUES.formatted("even"),
                KEY_VALUES.formatted("hot"),
                HOT_PERCENT,
                start,
                Math.min(getOrderCount(), start + ORDERS_PER_SLICE)));
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  private long getOrderCount() {
    return (long) Math.ceil(scaleFactor * ORDERS_PER_SCALE_FACTOR);
  }

  private static List<Query> createQueries(String keyName, String condition) {
    return Stream.of("even", "hot")
        .map(
            form ->
                new Query(
                    keyName + "_" + form,
                    "SELECT count(*), sum(quantity * price) FROM orders JOIN items ON "
                        + condition.formatted(form)))
        .toList();
  }
}
