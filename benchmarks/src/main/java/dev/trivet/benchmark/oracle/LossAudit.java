package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Lots;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Query q11. Its top rows hold only the sort keys and the basket, from which the rest follows. */
final class LossAudit extends Variant {
  private static final int LIMIT = 1000;

  LossAudit(Siltmark siltmark, String name, BasketFilter filter) {
    super(siltmark, name, filter);
  }

  /** A sale's unit price is its shelf's price, so those two terms of the loss cancel. */
  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    TopRows rows = result.getTopRows(name, LIMIT);
    return basket -> {
      for (int index = 0; index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        SaleLine sale = line.sale;
        long lossCents = (long) sale.quantity * line.costCents - sale.netCents;
        if (rows.mayKeep(-lossCents)
            && line.hasLot
            && line.hasInventory
            && siltmark.sales.getSecondsBeforeCheckout(sale.key) > 0
            && siltmark.shelves.getOnHandUnits(line.shelf) > sale.quantity) {
          rows.addRow(-lossCents, siltmark.baskets.getReceiptCode(basket.id), index + 1, basket.id);
        }
      }
    };
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "receipt_code checkout_time line_number batch_code warehouse_code postcode product_name"
            + " display_location on_hand_units loss",
        result.getTopRows(name, LIMIT).listRows().stream()
            .map(row -> createRow(row[3], (int) row[2], -row[0])));
  }

  private List<@Nullable String> createRow(long basket, int lineNumber, long lossCents) {
    Baskets baskets = siltmark.baskets;
    int day = baskets.getDay(basket);
    int week = day / Calendar.DAYS_PER_WEEK;
    int store = baskets.getStore(basket);
    int customer = baskets.getCustomer(basket);
    SaleLine sale = new SaleLine(siltmark);
    sale.computeValues(Sales.getKey(basket, lineNumber), week, store);
    long shelf = siltmark.shelves.getId(week, store, sale.product);
    return Arrays.asList(
        formatCode(baskets.getReceiptCode(basket)),
        Calendar.getDate(day)
            .atStartOfDay()
            .plusSeconds(baskets.getCheckoutSecond(basket))
            .toString(),
        Integer.toString(lineNumber),
        formatCode(siltmark.lots.getBatchCode(sale.lot)),
        Lots.WAREHOUSES.get(siltmark.lots.getWarehouse(sale.lot)),
        customer == Siltmark.NULL ? null : siltmark.customers.getPostcode(customer),
        siltmark.products.getName(sale.product),
        siltmark.shelves.displayLocation.drawValue(shelf),
        Integer.toString(siltmark.shelves.getOnHandUnits(shelf)),
        formatCents(lossCents));
  }
}
