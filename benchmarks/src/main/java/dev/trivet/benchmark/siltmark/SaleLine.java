package dev.trivet.benchmark.siltmark;

/** The values of one row of {@code sales} that depend on each other. It is reused for many rows. */
public final class SaleLine {
  private final Siltmark siltmark;

  public long key;
  public int product;

  /** May be {@link Siltmark#NULL}, as may {@link #lot}. */
  public int promotion;

  public long lot;
  public int quantity;
  public int unitCents;
  public int discountCents;
  public int netCents;

  public SaleLine(Siltmark siltmark) {
    this.siltmark = siltmark;
  }

  /** Computes the line with {@code lineKey}, whose basket is of {@code week} and {@code store}. */
  public void computeValues(long lineKey, int week, int store) {
    Sales sales = siltmark.sales;
    key = lineKey;
    product = sales.getProduct(key);
    promotion = sales.getPromotion(key);
    lot = sales.getLot(key, week, product);
    quantity = sales.getQuantity(key);
    unitCents = siltmark.shelves.getPriceCents(week, store, product);
    int percent =
        promotion == Siltmark.NULL ? 0 : siltmark.promotions.getDiscountPercent(promotion);
    discountCents = unitCents * quantity * percent / 100;
    netCents = unitCents * quantity - discountCents;
  }
}
