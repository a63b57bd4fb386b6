package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.Arrays;
import java.util.List;

/** Query q04. */
final class BasketAffinity extends Variant {
  private final int promotedDepartment;
  private final Grouping grouping;

  BasketAffinity(Siltmark siltmark, String name, String department, String firstDate) {
    super(siltmark, name, BasketFilter.ofDaysFrom(firstDate));
    promotedDepartment = Products.DEPARTMENTS.indexOf(department);
    grouping =
        new Grouping(
            2,
            List.of(
                Products.DEPARTMENTS,
                siltmark.promotions.mechanic.getValues(),
                siltmark.baskets.channel.getValues()));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    // For each group, the last basket that it has counted. A scan's basket ids rise.
    long[] countedBaskets = new long[sums.length];
    Arrays.fill(countedBaskets, Siltmark.NULL);
    return basket -> {
      for (int index = 0; index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (line.department == promotedDepartment && line.sale.promotion != Siltmark.NULL) {
          addOtherLines(basket, line, sums, countedBaskets);
        }
      }
    };
  }

  private void addOtherLines(
      JoinedBasket basket, JoinedBasket.Line promoted, long[] sums, long[] countedBaskets) {
    int mechanic = siltmark.promotions.mechanic.drawCode(promoted.sale.promotion);
    for (int index = 0; index < basket.lineCount; index++) {
      JoinedBasket.Line line = basket.lines[index];
      if (line.sale.key != promoted.sale.key) {
        int offset = grouping.getOffset(line.department, mechanic, basket.channel);
        sums[offset] += Long.signum(basket.id - countedBaskets[offset]);
        sums[offset + 1] += line.sale.netCents;
        countedBaskets[offset] = basket.id;
      }
    }
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "department mechanic channel basket_count attached_revenue",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), 1)
            .map(group -> group.createRow(group.formatCount(0), group.formatMoney(1))));
  }
}
