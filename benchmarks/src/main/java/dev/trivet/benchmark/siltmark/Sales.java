package dev.trivet.benchmark.siltmark;

/** The columns of {@code sales} and {@code returns}. */
public final class Sales {
  public static final double RETURNED_FRACTION = 0.02;

  public final Choice scanMethod;
  public final Choice returnReason;
  private final Lots lots;
  private final Distribution products;
  private final Distribution quantities;
  private final RandomStream promotedLines;
  private final Distribution promotions;
  private final RandomStream tracedLines;
  private final RandomStream lotIndexes;
  private final RandomStream scanSeconds;
  private final RandomStream returnedLines;
  private final RandomStream returnDays;

  Sales(RandomStream random, int productCount, int promotionCount, Lots lots) {
    this.lots = lots;
    scanMethod =
        new Choice(
            random.createStream("scan_method"),
            "Scan Scan Scan Scan Scan Scan Scale Keyed".split(" ", -1));
    returnReason =
        new Choice(
            random.createStream("reason"),
            "Spoiled,Damaged,Wrong item,Changed mind,Recall".split(",", -1));
    products = Distribution.createZipf(random.createStream("product_id"), productCount, 6);
    quantities =
        new Distribution(
            random.createStream("quantity"), 7, unit -> StrictMath.pow(7, unit * unit * unit));
    promotedLines = random.createStream("has_promotion");
    promotions = Distribution.createZipf(random.createStream("promotion_id"), promotionCount, 3);
    tracedLines = random.createStream("has_lot");
    lotIndexes = random.createStream("lot_id");
    scanSeconds = random.createStream("scan_time");
    returnedLines = random.createStream("is_returned");
    returnDays = random.createStream("return_date");
  }

  /** Returns the key of the other functions. {@code lineNumber} counts from 1. */
  public static long getKey(long basket, int lineNumber) {
    return basket * 64 + lineNumber;
  }

  public int getProduct(long key) {
    return products.drawId(key);
  }

  public int getQuantity(long key) {
    return quantities.drawValue(key);
  }

  /** Returns {@link Siltmark#NULL} for 70% of the lines. */
  public int getPromotion(long key) {
    return promotedLines.drawInt(key, 10) < 3 ? promotions.drawId(key) : Siltmark.NULL;
  }

  /** Returns a lot of the product and week, or {@link Siltmark#NULL} for 3% of the lines. */
  public long getLot(long key, int week, int product) {
    return tracedLines.drawInt(key, 100) < 3
        ? Siltmark.NULL
        : lots.getFirstId(week, product) + lotIndexes.drawInt(key, lots.countPerProductWeek);
  }

  public int getSecondsBeforeCheckout(long key) {
    return scanSeconds.drawInt(key, 240);
  }

  public boolean isReturned(long key) {
    return returnedLines.drawInt(key, 50) == 0;
  }

  public int getDaysUntilReturn(long key) {
    return returnDays.drawInt(key, 21);
  }
}
