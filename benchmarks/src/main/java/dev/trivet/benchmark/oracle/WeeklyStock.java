package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Shelves;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import java.util.BitSet;
import java.util.List;

/**
 * Query q12. A scope holds all sales of its shelves, so it can count those that have one. New sales
 * repeat stored baskets, so they change only the revenue.
 */
final class WeeklyStock extends Variant {
  private static final int SELLING_COUNT = 1;
  private static final int REVENUE = 2;
  private static final int WASTE_VALUE = 3;

  private final Grouping grouping;

  WeeklyStock(Siltmark siltmark, String name, BasketFilter wholeWeeks) {
    super(siltmark, name, wholeWeeks);
    grouping =
        new Grouping(
            4,
            List.of(
                Stores.REGIONS,
                Products.DEPARTMENTS,
                siltmark.shelves.displayLocation.getValues()));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    int region = scope.getRegion();
    BitSet sellingShelves = new BitSet();
    return new Aggregator() {
      @Override
      public void addBasket(JoinedBasket basket) {
        int firstBit = getFirstBit(scope, basket.store);
        for (int index = 0; index < basket.lineCount; index++) {
          JoinedBasket.Line line = basket.lines[index];
          if (line.hasInventory) {
            sellingShelves.set(firstBit + line.sale.product);
            sums[grouping.getOffset(region, line.department, line.displayLocation) + REVENUE] +=
                line.sale.netCents;
          }
        }
      }

      @Override
      public void finishScope() {
        for (int store = scope.firstStore();
            !scope.isRepetition() && store < siltmark.stores.count;
            store += scope.storeStep()) {
          addShelves(scope, store, sellingShelves, sums);
        }
      }
    };
  }

  private void addShelves(Scope scope, int store, BitSet sellingShelves, long[] sums) {
    Shelves shelves = siltmark.shelves;
    int region = scope.getRegion();
    int firstBit = getFirstBit(scope, store);
    for (int product = 0; product < siltmark.products.count; product++) {
      long shelf = shelves.getId(scope.week(), store, product);
      if (shelves.hasInventory(shelf)) {
        int department = Products.getDepartment(siltmark.products.getCategory(product));
        int offset =
            grouping.getOffset(region, department, shelves.displayLocation.drawCode(shelf));
        sums[offset]++;
        sums[offset + SELLING_COUNT] += sellingShelves.get(firstBit + product) ? 1 : 0;
        sums[offset + WASTE_VALUE] +=
            (long) shelves.getWastedUnits(shelf)
                * shelves.getPriceCents(scope.week(), store, product);
      }
    }
  }

  private int getFirstBit(Scope scope, int store) {
    return store / scope.storeStep() * siltmark.products.count;
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "region department display_location shelf_weeks selling_weeks revenue waste_value",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), WASTE_VALUE)
            .map(
                group ->
                    group.createRow(
                        group.formatCount(0),
                        group.formatCount(SELLING_COUNT),
                        group.getMeasure(SELLING_COUNT) == 0 ? null : group.formatMoney(REVENUE),
                        group.formatMoney(WASTE_VALUE))));
  }
}
