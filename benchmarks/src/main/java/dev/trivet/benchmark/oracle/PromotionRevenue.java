package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.List;

/** Query q01. */
final class PromotionRevenue extends Variant {
  private final Grouping grouping;

  PromotionRevenue(Siltmark siltmark, String name, BasketFilter filter) {
    super(siltmark, name, filter);
    grouping =
        new Grouping(
            3,
            List.of(
                Stores.REGIONS,
                Suppliers.COUNTRIES,
                siltmark.baskets.channel.getValues(),
                Grouping.prependNull(siltmark.promotions.mechanic.getValues())));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    int region = scope.getRegion();
    return basket -> {
      for (int index = 0; index < basket.lineCount; index++) {
        SaleLine sale = basket.lines[index].sale;
        int country = Suppliers.getCountry(siltmark.products.getSupplier(sale.product));
        int mechanic =
            sale.promotion == Siltmark.NULL
                ? Siltmark.NULL
                : siltmark.promotions.mechanic.drawCode(sale.promotion);
        int offset =
            grouping.getOffset(region, country, basket.channel, Grouping.getNullableCode(mechanic));
        sums[offset]++;
        sums[offset + 1] += sale.netCents;
        sums[offset + 2] += sale.discountCents;
      }
    };
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "region country channel mechanic line_count revenue discount",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), 1)
            .map(
                group ->
                    group.createRow(
                        group.formatCount(0), group.formatMoney(1), group.formatMoney(2))));
  }
}
