package dev.trivet.benchmark.siltmark;

/** The grocery chain at one scale factor and seed. Immutable. */
public final class Siltmark {
  /** Part of every cache key. Raise it whenever a row changes. */
  public static final int VERSION = 2;

  public static final int MAX_SCALE_FACTOR = 100_000;

  /** Stands for SQL's NULL in a column that has no negative value. */
  public static final int NULL = -1;

  public final Calendar calendar;
  public final Stores stores;
  public final Suppliers suppliers;
  public final Products products;
  public final Promotions promotions;
  public final Customers customers;
  public final Lots lots;
  public final Shelves shelves;
  public final Baskets baskets;
  public final Sales sales;

  /** One unit of {@code scaleFactor} is about 1 GB of CSV, and the customer has 30,000. */
  public Siltmark(double scaleFactor, long seed) {
    if (!(scaleFactor > 0 && scaleFactor <= MAX_SCALE_FACTOR)) {
      throw new IllegalArgumentException(
          "scaleFactor must be above 0 and at most " + MAX_SCALE_FACTOR + ", not " + scaleFactor);
    }
    RandomStream random = new RandomStream(RandomStream.mixBits(seed));
    double root = Math.sqrt(scaleFactor);
    calendar = new Calendar(random.createStream("calendar"));
    stores = new Stores(random.createStream("stores"), roundCount(17 * root, 6));
    suppliers = new Suppliers(random.createStream("suppliers"), roundCount(30 * root, 10));
    products =
        new Products(random.createStream("products"), roundCount(470 * root, 40), suppliers.count);
    promotions = new Promotions(random.createStream("promotions"), roundCount(300 * root, 30));
    customers =
        new Customers(
            random.createStream("customers"), roundCount(4000 * scaleFactor, 500), stores.count);
    lots = new Lots(random.createStream("lots"), products, roundCount(7.3 * root, 1));
    shelves = new Shelves(random.createStream("shelves"), stores.count, products);
    long basketCount = Math.max(Calendar.DAY_COUNT, Math.round(1_070_000 * scaleFactor));
    baskets =
        new Baskets(random.createStream("baskets"), basketCount, stores.count, customers.count);
    sales = new Sales(random.createStream("sales"), products.count, promotions.count, lots);
  }

  private static int roundCount(double count, int minCount) {
    return Math.max(minCount, Math.toIntExact(Math.round(count)));
  }
}
