package dev.trivet.benchmark.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.DuckDb;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.KeyHasher;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableGeneratorTest {
  /** A changed checksum needs a new {@link Siltmark#VERSION}, or cached files and answers mix. */
  @Test
  void rowsAreThoseOfTheirVersionInAnyNumberOfSlices() throws SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(0.002, 1);
    List<List<@Nullable String>> checksums = new ArrayList<>();
    for (Table table : workload.getTables()) {
      TableGenerator generator = workload.createGenerator(table.name());
      String sql = "FROM " + table.name();
      Answer whole = fetchAnswer(generator.getIds(), sql, generator);
      List<List<@Nullable String>> rows = new ArrayList<>();
      for (IdRange slice : generator.getIds().splitEvenly(3)) {
        rows.addAll(fetchAnswer(slice, sql, generator).rows());
      }
      assertThat(rows).isEqualTo(whole.rows());
      checksums.addAll(whole.toChecksum().rows());
    }
    assertThat(
            Siltmark.VERSION + " " + Answer.ofExactRows(List.of(), checksums).toChecksum().rows())
        .isEqualTo("2 [[13, 8bd783033aa32275]]");
  }

  @Test
  void partsHaveEachRowOnceAndGiveEachBucketFourSections() throws SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(0.004, 1);
    int bucketCount = 40;
    for (String table : List.of("sales", "baskets", "lots", "inventory", "returns")) {
      TableGenerator generator = workload.createGenerator(table);
      long partRowCount = generator.estimateRowCount(generator.getIds()) / 11;
      List<TablePart> parts = new PartSize(partRowCount, bucketCount).splitTable(generator);
      assertThat(parts).hasSize(12);
      List<List<@Nullable String>> rows = new ArrayList<>();
      int[] sectionCounts = new int[bucketCount];
      for (TablePart part : parts) {
        rows.addAll(fetchAnswer(part.ids(), "FROM " + table, part.generator()).rows());
        findBuckets(part, table.equals("inventory") ? 3 : 1, bucketCount)
            .forEach(bucket -> sectionCounts[bucket]++);
      }
      assertThat(Answer.ofExactRows(List.of(), rows).toChecksum())
          .isEqualTo(fetchAnswer(generator.getIds(), "FROM " + table, generator).toChecksum());
      assertThat(Arrays.stream(sectionCounts).max()).as(table).hasValue(4);
    }
  }

  /** The distribution key is the first {@code keyCount} columns. */
  private static Set<Integer> findBuckets(TablePart part, int keyCount, int bucketCount) {
    KeyHasher hasher =
        new KeyHasher(
            part.generator().getColumnTypes().subList(0, keyCount),
            IntStream.range(0, keyCount).toArray());
    Set<Integer> buckets = new HashSet<>();
    BatchReader reader = part.generator().openReader(part.ids());
    for (Batch batch; (batch = reader.read()) != null; ) {
      Arrays.stream(hasher.hash(batch), 0, batch.rowCount())
          .forEach(hash -> buckets.add(KeyHasher.getBucket(hash, bucketCount)));
    }
    return buckets;
  }

  @Test
  void fullSizeHas432BillionRows() {
    SiltmarkWorkload workload = new SiltmarkWorkload(30_000, 1);
    assertThat(
            workload.getTables().stream()
                .map(table -> workload.createGenerator(table.name()))
                .mapToLong(generator -> generator.estimateRowCount(generator.getIds()))
                .sum())
        .isBetween(431_500_000_000L, 432_500_000_000L);
  }

  /** The last ids of a table give the largest intermediate values. */
  @ParameterizedTest
  @ValueSource(ints = {30_000, Siltmark.MAX_SCALE_FACTOR})
  void lastRowsOfTheLargestSizesKeepTheirKeysAndDistributions(int scaleFactor) throws SQLException {
    SiltmarkWorkload workload = new SiltmarkWorkload(scaleFactor, 2);
    Siltmark siltmark = workload.getSiltmark();
    long lotsPerProductWeek = siltmark.lots.count / 156 / siltmark.products.count;
    assertConditions(
        workload,
        "sales",
        "min(sale_date) = DATE '2026-12-27' AND max(scan_time) < TIMESTAMP '2026-12-27 22:00:00'",
        "max(basket_id) = " + (1_070_000L * scaleFactor - 1),
        "bool_and(lot_id // %d = 155 * %d + product_id)"
            .formatted(lotsPerProductWeek, siltmark.products.count),
        "min(least(store_id, product_id, promotion_id, tax_amount, discount_amount)) = 0",
        "max(store_id) = %d AND max(product_id) < %d AND max(promotion_id) < %d"
            .formatted(
                siltmark.stores.count - 1, siltmark.products.count, siltmark.promotions.count),
        "bool_and(net_amount = quantity * unit_price - discount_amount AND net_amount > 0)",
        formatMean("(lot_id IS NULL)::INT", 0.03),
        formatMean("(promotion_id IS NULL)::INT", 0.7),
        formatMean("(quantity = 1)::INT", Math.cbrt(Math.log(2) / Math.log(7))),
        formatMean(
            "(product_id = 0)::INT", Math.log(7 / 6.0) / Math.log(siltmark.products.count / 6.0)));
    assertConditions(
        workload,
        "baskets",
        "max(customer_id) / %d BETWEEN 0.99 AND 1".formatted(4000L * scaleFactor),
        "min(customer_id) = 0 AND bool_and(length(receipt_code) = 11)",
        "min(line_count) = 1 AND max(line_count) = 36",
        formatMean("(customer_id IS NULL)::INT", 0.25),
        formatMean("coalesce(customer_id = 0, false)::INT", 0.03),
        formatMean("line_count", 9.5));
    assertConditions(
        workload,
        "lots",
        "max(product_id) = " + (siltmark.products.count - 1),
        "max(received_date) = DATE '2026-12-20' AND min(expiry_date) = DATE '2026-12-25'",
        "bool_and(length(batch_code) = 9) AND min(supplier_id) >= 0");
    assertConditions(
        workload,
        "store_prices",
        "min(week_id) = 155 AND max(store_id) = " + (siltmark.stores.count - 1),
        "min(shelf_price) >= 0.54 AND max(shelf_price) <= 16.62",
        formatMean("(competitor_price IS NULL)::INT", 0.2));
  }

  private static String formatMean(String expression, double expected) {
    return "avg(%s) / %s BETWEEN 0.94 AND 1.06".formatted(expression, expected);
  }

  private static void assertConditions(
      SiltmarkWorkload workload, String table, String... conditions) throws SQLException {
    TableGenerator generator = workload.createGenerator(table);
    long end = generator.getIds().end();
    String sql = "SELECT " + String.join(", ", conditions) + " FROM " + table;
    assertThat(fetchAnswer(new IdRange(end - 100_000, end), sql, generator).rows().getFirst())
        .as(sql)
        .containsOnly("true");
  }

  private static Answer fetchAnswer(IdRange ids, String sql, TableGenerator generator)
      throws SQLException {
    try (Connection duckDb = DuckDb.openWithoutSpills(500_000_000)) {
      Jdbc.execute(duckDb, "RESET integer_division");
      DuckDbView.defineView(duckDb, generator, ids);
      return Answer.fetch(duckDb, sql);
    }
  }
}
