package dev.trivet.benchmark.siltmark;

/**
 * The columns of {@code store_prices} and {@code inventory}. A shelf is one product in one store
 * and week. Ids rise with the week, then the store, then the product.
 */
public final class Shelves {
  public final long count;
  public final Choice displayLocation;
  private final int storeCount;
  private final Products products;
  private final RandomStream prices;
  private final RandomStream competitors;
  private final RandomStream competitorPrices;
  private final RandomStream inventories;
  private final RandomStream onHandUnits;
  private final RandomStream wastedUnits;
  private final RandomStream stockoutHours;

  Shelves(RandomStream random, int storeCount, Products products) {
    this.storeCount = storeCount;
    this.products = products;
    count = getId(Calendar.WEEK_COUNT, 0, 0);
    displayLocation =
        new Choice(
            random.createStream("display_location"),
            "Aisle,Aisle,Aisle,Aisle,Aisle,End cap,Checkout,Entrance".split(",", -1));
    prices = random.createStream("shelf_price");
    competitors = random.createStream("has_competitor");
    competitorPrices = random.createStream("competitor_price");
    inventories = random.createStream("has_inventory");
    onHandUnits = random.createStream("on_hand_units");
    wastedUnits = random.createStream("wasted_units");
    stockoutHours = random.createStream("stockout_hours");
  }

  public long getId(int week, int store, int product) {
    return ((long) week * storeCount + store) * products.count + product;
  }

  public int getWeek(long shelf) {
    return (int) (shelf / products.count / storeCount);
  }

  public int getStore(long shelf) {
    return (int) (shelf / products.count % storeCount);
  }

  public int getProduct(long shelf) {
    return (int) (shelf % products.count);
  }

  /** A store changes a product's price once a quarter. */
  public int getPriceCents(int week, int store, int product) {
    int percent = 92 + prices.drawInt(getId(week / Calendar.WEEKS_PER_QUARTER, store, product), 17);
    return products.getListCents(product) * percent / 100;
  }

  /** Returns {@link Siltmark#NULL} for one shelf in five. */
  public int getCompetitorCents(long shelf, int product) {
    int cents = products.getListCents(product) * (85 + competitorPrices.drawInt(shelf, 31)) / 100;
    return competitors.drawInt(shelf, 5) == 0 ? Siltmark.NULL : cents;
  }

  /** One shelf in 20 has no row in {@code inventory}. */
  public boolean hasInventory(long shelf) {
    return inventories.drawInt(shelf, 20) > 0;
  }

  public int getOnHandUnits(long shelf) {
    return onHandUnits.drawInt(shelf, 400);
  }

  public int getWastedUnits(long shelf) {
    return Math.max(0, wastedUnits.drawInt(shelf, 40) - 28);
  }

  public int getStockoutHours(long shelf) {
    return Math.max(0, stockoutHours.drawInt(shelf, 480) - 432);
  }
}
