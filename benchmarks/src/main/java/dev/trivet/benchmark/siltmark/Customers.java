package dev.trivet.benchmark.siltmark;

import java.util.List;

/** The columns of {@code customers}. */
public final class Customers {
  public static final List<String> AGE_BANDS =
      List.of("18-24", "25-34", "35-44", "45-54", "55-64", "65+");

  public final int count;
  public final Choice segment;
  private final int storeCount;
  private final RandomStream ageBands;
  private final RandomStream postcodes;
  private final RandomStream householdSizes;
  private final RandomStream homeStores;
  private final RandomStream joinedDays;

  Customers(RandomStream random, int count, int storeCount) {
    this.count = count;
    this.storeCount = storeCount;
    segment =
        new Choice(
            random.createStream("segment"),
            "Budget Budget Mainstream Mainstream Mainstream Family Premium Convenience"
                .split(" ", -1));
    ageBands = random.createStream("age_band");
    postcodes = random.createStream("postcode");
    householdSizes = random.createStream("household_size");
    homeStores = random.createStream("home_store_id");
    joinedDays = random.createStream("joined_date");
  }

  /** Returns an index into {@link #AGE_BANDS}, or {@link Siltmark#NULL}. */
  public int getAgeBand(int customer) {
    return ageBands.drawInt(customer, AGE_BANDS.size() + 1) + Siltmark.NULL;
  }

  public String getPostcode(int customer) {
    return Integer.toString(100_000 + postcodes.drawInt(customer, 40_000)).substring(1);
  }

  public int getHouseholdSize(int customer) {
    return 1 + householdSizes.drawInt(customer, 6);
  }

  public int getHomeStore(int customer) {
    return homeStores.drawInt(customer, storeCount);
  }

  public int getJoinedDay(int customer) {
    return -joinedDays.drawInt(customer, 4000);
  }
}
