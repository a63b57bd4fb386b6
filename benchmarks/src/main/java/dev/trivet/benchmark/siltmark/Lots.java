package dev.trivet.benchmark.siltmark;

import java.util.List;
import java.util.stream.IntStream;

/** The columns of {@code lots}. Ids rise with the week, and within it with the product. */
public final class Lots {
  public static final List<String> WAREHOUSES =
      IntStream.range(0, 24).mapToObj(index -> "DC-" + index).toList();

  public final long count;
  final int countPerProductWeek;
  private final Products products;
  private final RandomStream sources;
  private final RandomStream warehouses;
  private final RandomStream batchCodes;
  private final RandomStream receivedDays;
  private final RandomStream expiryDays;
  private final RandomStream shelfLives;
  private final RandomStream costs;
  private final RandomStream recalls;

  Lots(RandomStream random, Products products, int countPerProductWeek) {
    this.products = products;
    this.countPerProductWeek = countPerProductWeek;
    count = getFirstId(Calendar.WEEK_COUNT, 0);
    sources = random.createStream("supplier_id");
    warehouses = random.createStream("warehouse_code");
    batchCodes = random.createStream("batch_code");
    receivedDays = random.createStream("received_date");
    expiryDays = random.createStream("expiry_date");
    shelfLives = random.createStream("shelf_life");
    costs = random.createStream("unit_cost");
    recalls = random.createStream("is_recalled");
  }

  long getFirstId(int week, int product) {
    return ((long) week * products.count + product) * countPerProductWeek;
  }

  public int getProduct(long lot) {
    return (int) (lot / countPerProductWeek % products.count);
  }

  public int getWeek(long lot) {
    return (int) (lot / countPerProductWeek / products.count);
  }

  /** Three lots in five come from the product's own supplier. */
  public int getSupplier(long lot, int product) {
    return products.getSupplier(product, sources.drawInt(lot, 5) / 3);
  }

  public int getWarehouse(long lot) {
    return warehouses.drawInt(lot, 24);
  }

  /** Returns the number that the code spells in 9 hexadecimal digits. */
  public long getBatchCode(long lot) {
    return (1L << 32) + batchCodes.drawLong(lot, 60_000_000_000L);
  }

  public int getReceivedDay(long lot, int week) {
    return week * Calendar.DAYS_PER_WEEK - 1 - receivedDays.drawInt(lot, 6);
  }

  public int getExpiryDay(long lot, int product, int week) {
    int maxShelfLifeDays = 3 + shelfLives.drawInt(product, 200);
    return week * Calendar.DAYS_PER_WEEK + 4 + expiryDays.drawInt(lot, maxShelfLifeDays);
  }

  public int getCostCents(long lot, int product) {
    return products.getListCents(product) * (55 + costs.drawInt(lot, 25)) / 100;
  }

  public boolean isRecalled(long lot) {
    return recalls.drawInt(lot, 1000) == 0;
  }
}
