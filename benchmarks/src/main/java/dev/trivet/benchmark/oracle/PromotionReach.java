package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Query q06. The sets of customers would take 600 MB at full size, so its own scan is divided by
 * customer, and the counts then add up. New sales repeat stored baskets, so they change no set.
 */
final class PromotionReach extends Variant {
  /** Each task reads the customer of every basket, and keeps 8 bytes for each of its own. */
  private static final int TASK_COUNT = 32;

  private final Grouping grouping;

  PromotionReach(Siltmark siltmark, String name, int fiscalYear) {
    super(siltmark, name, BasketFilter.ofYear(fiscalYear));
    grouping =
        new Grouping(
            2,
            List.of(
                siltmark.promotions.media.getValues(),
                Products.DEPARTMENTS,
                siltmark.customers.segment.getValues()));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    return basket -> {
      for (int index = 0; basket.customer != Siltmark.NULL && index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (line.sale.promotion != Siltmark.NULL) {
          int media = siltmark.promotions.media.drawCode(line.sale.promotion);
          sums[grouping.getOffset(media, line.department, basket.segment) + 1] +=
              line.sale.discountCents;
        }
      }
    };
  }

  @Override
  List<Consumer<PartialResult>> listOwnTasks() {
    return IntStream.range(0, TASK_COUNT)
        .<Consumer<PartialResult>>mapToObj(index -> result -> countCustomers(index, result))
        .toList();
  }

  private void countCustomers(int taskIndex, PartialResult result) {
    Baskets baskets = siltmark.baskets;
    long[] masks = new long[siltmark.customers.count / TASK_COUNT + 1];
    boolean hasCourtesyCustomer = Baskets.COURTESY_CUSTOMER % TASK_COUNT == taskIndex;
    long endBasket = baskets.getFirstId(filter.endDay());
    for (long basket = baskets.getFirstId(filter.firstDay()); basket < endBasket; basket++) {
      // Unlike the kind of card, this branch is predictable.
      if (!hasCourtesyCustomer && baskets.getCardholder(basket) % TASK_COUNT != taskIndex) {
        continue;
      }
      int customer = baskets.getCustomer(basket);
      // The remainder of NULL is negative.
      if (customer % TASK_COUNT == taskIndex) {
        masks[customer / TASK_COUNT] |= computeMask(basket);
      }
    }
    long[] sums = result.getSums(name, grouping.getLength());
    int departmentCount = Products.DEPARTMENTS.size();
    for (int index = 0; index < masks.length; index++) {
      int segment = siltmark.customers.segment.drawCode((long) index * TASK_COUNT + taskIndex);
      for (long mask = masks[index]; mask != 0; mask &= mask - 1) {
        int bit = Long.numberOfTrailingZeros(mask);
        sums[grouping.getOffset(bit / departmentCount, bit % departmentCount, segment)]++;
      }
    }
  }

  /** Returns a bit for each pair of a medium and a department that the basket has. */
  private long computeMask(long basket) {
    long mask = 0;
    for (int line = siltmark.baskets.getLineCount(basket); line > 0; line--) {
      long key = Sales.getKey(basket, line);
      int promotion = siltmark.sales.getPromotion(key);
      if (promotion != Siltmark.NULL) {
        int category = siltmark.products.getCategory(siltmark.sales.getProduct(key));
        int media = siltmark.promotions.media.drawCode(promotion);
        mask |= 1L << (media * Products.DEPARTMENTS.size() + Products.getDepartment(category));
      }
    }
    return mask;
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "media department segment customer_count discount",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), 0)
            .map(group -> group.createRow(group.formatCount(0), group.formatMoney(1))));
  }
}
