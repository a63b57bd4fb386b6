package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Lots;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Query q05. Each region has its own array, so a part's result holds only one. */
final class SupplierScorecard extends Variant {
  private static final int LIMIT = 200;
  private static final int RETURN_COUNT = 0;
  private static final int REVENUE = 1;
  private static final int REFUNDS = 2;

  private final boolean isPerishable;
  private final List<Grouping> groupingsByRegion;

  SupplierScorecard(Siltmark siltmark, String name, BasketFilter filter, boolean isPerishable) {
    super(siltmark, name, filter);
    this.isPerishable = isPerishable;
    List<String> supplierNames = Grouping.listNames(siltmark.suppliers.count, Suppliers::getName);
    groupingsByRegion =
        Stores.REGIONS.stream()
            .map(
                region -> new Grouping(3, List.of(supplierNames, Lots.WAREHOUSES, List.of(region))))
            .toList();
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    Grouping grouping = groupingsByRegion.get(scope.getRegion());
    long[] sums = getSums(result, scope.getRegion());
    return basket -> {
      for (int index = 0; index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (line.hasLot && Products.isPerishable(line.department) == isPerishable) {
          int offset =
              grouping.getOffset(line.lotSupplier, siltmark.lots.getWarehouse(line.sale.lot));
          sums[offset + REVENUE] += line.sale.netCents;
          if (line.isReturned) {
            sums[offset + RETURN_COUNT]++;
            sums[offset + REFUNDS] += line.sale.netCents;
          }
        }
      }
    };
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    Comparator<Grouping.Group> order =
        Comparator.comparingLong(group -> -group.getMeasure(REFUNDS));
    for (int key = 0; key < 3; key++) {
      int keyIndex = key;
      order = order.thenComparing(group -> String.valueOf(group.keys().get(keyIndex)));
    }
    return collectRows(
        "supplier_name warehouse_code region revenue refunds return_count",
        IntStream.range(0, Stores.REGIONS.size())
            .filter(filter::hasRegion)
            .boxed()
            .flatMap(region -> groupingsByRegion.get(region).streamGroups(getSums(result, region)))
            .sorted(order)
            .limit(LIMIT)
            .map(
                group ->
                    group.createRow(
                        group.formatMoney(REVENUE),
                        group.formatMoney(REFUNDS),
                        group.formatCount(RETURN_COUNT))));
  }

  private long[] getSums(PartialResult result, int region) {
    return result.getSums(name + "/" + region, groupingsByRegion.get(region).getLength());
  }
}
