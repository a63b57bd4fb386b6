package dev.trivet.benchmark.siltmark;

/** The columns of {@code promotions}. */
public final class Promotions {
  public final int count;
  public final Choice mechanic;
  public final Choice media;
  private final RandomStream fundings;
  private final RandomStream discounts;

  Promotions(RandomStream random, int count) {
    this.count = count;
    mechanic =
        new Choice(
            random.createStream("mechanic"),
            "Price cut",
            "Multibuy",
            "Coupon",
            "Loyalty price",
            "Clearance");
    media = new Choice(random.createStream("media"), "Flyer", "App", "Shelf", "Email");
    fundings = random.createStream("supplier_funded");
    discounts = random.createStream("discount_percent");
  }

  public static String getName(int promotion) {
    return "Promotion " + promotion;
  }

  public boolean isSupplierFunded(int promotion) {
    return fundings.drawInt(promotion, 3) == 0;
  }

  public int getDiscountPercent(int promotion) {
    return 5 + 5 * discounts.drawInt(promotion, 10);
  }
}
