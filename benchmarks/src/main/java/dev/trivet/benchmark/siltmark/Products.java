package dev.trivet.benchmark.siltmark;

import java.util.List;
import java.util.stream.IntStream;

/** The columns of {@code products} and {@code categories}. */
public final class Products {
  public static final int CATEGORY_COUNT = 120;
  public static final List<String> DEPARTMENTS =
      List.of(
          "Produce",
          "Dairy",
          "Meat",
          "Bakery",
          "Frozen",
          "Pantry",
          "Snacks",
          "Beverages",
          "Household",
          "Health");

  public final int count;
  public final int brandCount;
  private final Choice adjective;
  private final Choice noun;
  private final Distribution brands;
  private final RandomStream categories;
  private final RandomStream privateLabels;
  private final RandomStream taxRates;
  private final int[] listCents;

  /** Each product's own supplier, and then its second one. */
  private final int[] suppliers;

  Products(RandomStream random, int count, int supplierCount) {
    this.count = count;
    brandCount = 1 + count / 12;
    adjective =
        new Choice(
            random.createStream("adjective"),
            "Organic Classic Light Family Crème Value Smoked Fresh".split(" ", -1));
    noun =
        new Choice(
            random.createStream("noun"), "Mix Pack Slices Blend Bites Loaf Drink".split(" ", -1));
    brands = Distribution.createZipf(random.createStream("brand"), brandCount, 4);
    categories = random.createStream("category_id");
    privateLabels = random.createStream("is_private_label");
    taxRates = random.createStream("tax_rate");
    Distribution dimes = Distribution.createLogUniform(random.createStream("list_price"), 150);
    listCents = IntStream.range(0, count).map(id -> 49 + 10 * dimes.drawValue(id)).toArray();
    Distribution supplierIds =
        Distribution.createZipf(random.createStream("supplier_id"), supplierCount, 6);
    suppliers = IntStream.range(0, 2 * count).map(supplierIds::drawId).toArray();
  }

  public static int getDepartment(int category) {
    return category % 10;
  }

  public static boolean isPerishable(int department) {
    return department < 4;
  }

  public static String getBrandName(int brand) {
    return "Brand " + brand;
  }

  public String getName(int product) {
    return adjective.drawValue(product) + " " + noun.drawValue(product) + " " + product;
  }

  public int getBrand(int product) {
    return brands.drawId(product);
  }

  public int getCategory(int product) {
    return categories.drawInt(product, CATEGORY_COUNT);
  }

  public int getSupplier(int product) {
    return getSupplier(product, 0);
  }

  /** Returns the own supplier for a {@code sourceIndex} of 0, and the second one for 1. */
  int getSupplier(int product, int sourceIndex) {
    return suppliers[2 * product + sourceIndex];
  }

  public boolean isPrivateLabel(int product) {
    return privateLabels.drawInt(product, 4) == 0;
  }

  public int getListCents(int product) {
    return listCents[product];
  }

  public int getTaxPercent(int product) {
    return 4 * taxRates.drawInt(product, 3);
  }
}
