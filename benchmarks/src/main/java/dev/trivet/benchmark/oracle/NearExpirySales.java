package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.List;

/** Query q07. */
final class NearExpirySales extends Variant {
  private final int maxRemainingDays;
  private final Grouping grouping;

  NearExpirySales(Siltmark siltmark, String name, int maxRemainingDays) {
    super(siltmark, name, BasketFilter.ALL);
    this.maxRemainingDays = maxRemainingDays;
    grouping =
        new Grouping(
            2,
            List.of(
                siltmark.stores.format.getValues(),
                Products.DEPARTMENTS,
                siltmark.shelves.displayLocation.getValues(),
                Grouping.listNames(Suppliers.TIER_COUNT, code -> Integer.toString(code + 1)),
                siltmark.baskets.channel.getValues()));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    long[] peakWastes = result.getMaxima(name, grouping.getLength());
    return basket -> {
      int format = siltmark.stores.format.drawCode(basket.store);
      for (int index = 0; index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (line.expiryDay <= basket.day + maxRemainingDays
            && isOverpricedOrWasted(line)
            && line.hasLot
            && line.hasInventory) {
          int tier = siltmark.suppliers.getTier(line.lotSupplier);
          int offset =
              grouping.getOffset(
                  format, line.department, line.displayLocation, tier - 1, basket.channel);
          sums[offset]++;
          sums[offset + 1] += line.sale.netCents;
          peakWastes[offset] = Math.max(peakWastes[offset], line.wastedUnits);
        }
      }
    };
  }

  private static boolean isOverpricedOrWasted(JoinedBasket.Line line) {
    return (line.competitorCents != Siltmark.NULL && line.sale.unitCents > line.competitorCents)
        || line.wastedUnits > 0;
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    long[] peakWastes = result.getMaxima(name, grouping.getLength());
    return collectRows(
        "store_format department display_location tier channel line_count revenue peak_waste",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), 1)
            .map(
                group ->
                    group.createRow(
                        group.formatCount(0),
                        group.formatMoney(1),
                        Long.toString(peakWastes[group.offset()]))));
  }
}
