package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.List;

/** Query q03. It has 68 million rows at full size, so its answer is their checksum. */
final class RecallTrace extends Variant {
  private final int firstReceivedDay;

  /** A lot is received before its first sale. */
  RecallTrace(Siltmark siltmark, String name, String firstReceivedDate) {
    super(siltmark, name, BasketFilter.ofDaysFrom(firstReceivedDate));
    firstReceivedDay = Calendar.parseDay(firstReceivedDate);
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, 2);
    return basket -> {
      if (basket.customer == Siltmark.NULL || basket.customer == Baskets.COURTESY_CUSTOMER) {
        return;
      }
      for (int index = 0; index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (siltmark.lots.isRecalled(line.sale.lot)
            && line.hasLot
            && siltmark.lots.getReceivedDay(line.sale.lot, scope.week()) >= firstReceivedDay) {
          sums[0]++;
          sums[1] += Answer.hashRow(createRow(basket, line));
        }
      }
    };
  }

  private List<String> createRow(JoinedBasket basket, JoinedBasket.Line line) {
    return List.of(
        Integer.toString(basket.customer),
        siltmark.customers.getPostcode(basket.customer),
        formatCode(siltmark.baskets.getReceiptCode(basket.id)),
        Stores.getName(basket.store),
        siltmark.products.getName(line.sale.product),
        formatCode(siltmark.lots.getBatchCode(line.sale.lot)),
        Suppliers.getName(line.lotSupplier),
        Calendar.getDate(basket.day).toString(),
        Integer.toString(line.sale.quantity));
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    long[] sums = result.getSums(name, 2);
    return Answer.ofChecksum(sums[0], sums[1]);
  }
}
