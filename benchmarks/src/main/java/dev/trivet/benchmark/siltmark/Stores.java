package dev.trivet.benchmark.siltmark;

import java.util.List;

/** The columns of {@code stores}. */
public final class Stores {
  public static final List<String> REGIONS =
      List.of("North", "South", "East", "West", "Central", "Coast");

  public final int count;
  public final Choice format;
  private final RandomStream floorAreas;
  private final RandomStream openedDays;

  Stores(RandomStream random, int count) {
    this.count = count;
    format =
        new Choice(
            random.createStream("store_format"), "Express", "Market", "Market", "Superstore");
    floorAreas = random.createStream("floor_area");
    openedDays = random.createStream("opened_date");
  }

  public static String getName(int store) {
    return "Siltmark #" + store;
  }

  public static int getRegion(int store) {
    return store % REGIONS.size();
  }

  public int getFloorArea(int store) {
    return 400 + floorAreas.drawInt(store, 9000);
  }

  public int getOpenedDay(int store) {
    return -openedDays.drawInt(store, 12_000);
  }
}
