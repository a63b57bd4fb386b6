package dev.trivet.benchmark.siltmark;

/** The columns of {@code baskets}. Ids rise with the day. */
public final class Baskets {
  public static final int MAX_LINE_COUNT = 36;
  public static final double MEAN_LINE_COUNT = 9.5;

  /** The customer of the tills' own card. */
  public static final int COURTESY_CUSTOMER = 0;

  public final long count;
  public final Choice channel;
  public final Choice tenderType;
  private final Distribution stores;
  private final RandomStream cardTypes;
  private final Distribution customers;
  private final RandomStream checkoutSeconds;
  private final Distribution lineCounts;
  private final RandomStream receiptCodes;

  Baskets(RandomStream random, long count, int storeCount, int customerCount) {
    this.count = count;
    channel =
        new Choice(
            random.createStream("channel"),
            "Till,Till,Till,Till,Self checkout,Self checkout,Pickup,Delivery".split(",", -1));
    tenderType =
        new Choice(
            random.createStream("tender_type"),
            "Debit Debit Credit Credit Cash Wallet Voucher".split(" ", -1));
    stores = Distribution.createZipf(random.createStream("store_id"), storeCount, storeCount / 5.0);
    cardTypes = random.createStream("card_type");
    customers =
        Distribution.createZipf(
            random.createStream("customer_id"), customerCount, customerCount / 20.0);
    checkoutSeconds = random.createStream("checkout_time");
    lineCounts =
        Distribution.createLogUniform(random.createStream("line_count"), MAX_LINE_COUNT + 1);
    receiptCodes = random.createStream("receipt_code");
  }

  public int getDay(long basket) {
    return (int) (basket * Calendar.DAY_COUNT / count);
  }

  /** Returns the first basket of {@code day}, or {@link #count} after the last day. */
  public long getFirstId(int day) {
    return Math.ceilDiv(day * count, Calendar.DAY_COUNT);
  }

  /** Returns the id under which a load of new sales repeats {@code basket}. */
  public long getRepeatedId(long basket) {
    return 2 * count - basket;
  }

  public int getStore(long basket) {
    return stores.drawId(basket);
  }

  /** Returns {@link Siltmark#NULL} for 25% of the baskets, and the courtesy customer for 3%. */
  public int getCustomer(long basket) {
    int percentile = cardTypes.drawInt(basket, 100);
    int customer = getCardholder(basket);
    return percentile < 25 ? Siltmark.NULL : percentile < 28 ? COURTESY_CUSTOMER : customer;
  }

  /** Returns the customer if the basket has a personal card, and otherwise an arbitrary one. */
  public int getCardholder(long basket) {
    return customers.drawId(basket);
  }

  /** Returns the seconds since midnight, from 07:00 to 22:00. */
  public int getCheckoutSecond(long basket) {
    return 25_200 + checkoutSeconds.drawInt(basket, 54_000);
  }

  public int getLineCount(long basket) {
    return lineCounts.drawValue(basket);
  }

  /** Returns the number that the code spells in 11 hexadecimal digits. */
  public long getReceiptCode(long basket) {
    return (1L << 40) + receiptCodes.drawLong(basket, 16_000_000_000_000L);
  }
}
