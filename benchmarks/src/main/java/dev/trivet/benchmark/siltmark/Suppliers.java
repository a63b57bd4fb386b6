package dev.trivet.benchmark.siltmark;

import java.util.List;

/** The columns of {@code suppliers}. */
public final class Suppliers {
  public static final List<String> COUNTRIES = List.of("US", "MX", "CA", "ES", "CL", "NL", "VN");
  public static final int TIER_COUNT = 3;

  private static final int[] COUNTRY_CYCLE = {0, 1, 0, 2, 0, 3, 4, 0, 5, 6};

  public final int count;
  private final RandomStream tiers;

  Suppliers(RandomStream random, int count) {
    this.count = count;
    tiers = random.createStream("tier");
  }

  public static String getName(int supplier) {
    return "Supplier " + supplier + ", Ltd.";
  }

  public static int getCountry(int supplier) {
    return COUNTRY_CYCLE[supplier % 10];
  }

  public int getTier(int supplier) {
    return 1 + tiers.drawInt(supplier, TIER_COUNT);
  }
}
