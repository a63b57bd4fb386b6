package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.List;

/** Query q02. */
final class SegmentMargin extends Variant {
  private static final int MARGIN = 1;
  private static final int COMPETITOR_COUNT = 2;
  private static final int PRICE_GAP = 3;
  private static final int STOCKOUT_UNITS = 4;
  private static final int PRIVATE_LABEL_REVENUE = 5;

  private final Grouping grouping;

  SegmentMargin(Siltmark siltmark, String name, BasketFilter filter) {
    super(siltmark, name, filter);
    grouping =
        new Grouping(
            6,
            List.of(
                siltmark.customers.segment.getValues(),
                Suppliers.COUNTRIES,
                siltmark.shelves.displayLocation.getValues(),
                Grouping.listNames(
                    Calendar.YEAR_COUNT,
                    year -> Integer.toString(Calendar.getFiscalYear(0) + year))));
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    int year = scope.getFirstDay() / Calendar.DAYS_PER_YEAR;
    return basket -> {
      for (int index = 0; basket.customer != Siltmark.NULL && index < basket.lineCount; index++) {
        JoinedBasket.Line line = basket.lines[index];
        if (line.hasLot && line.hasInventory) {
          int country = Suppliers.getCountry(line.lotSupplier);
          addLine(
              line, sums, grouping.getOffset(basket.segment, country, line.displayLocation, year));
        }
      }
    };
  }

  /** A sale's unit price is its shelf's price. */
  private void addLine(JoinedBasket.Line line, long[] sums, int offset) {
    SaleLine sale = line.sale;
    long quantity = sale.quantity;
    sums[offset]++;
    sums[offset + MARGIN] += sale.netCents - quantity * line.costCents;
    if (line.competitorCents != Siltmark.NULL) {
      sums[offset + COMPETITOR_COUNT]++;
      sums[offset + PRICE_GAP] += quantity * (sale.unitCents - line.competitorCents);
    }
    sums[offset + STOCKOUT_UNITS] +=
        siltmark.shelves.getStockoutHours(line.shelf) > 0 ? quantity : 0;
    sums[offset + PRIVATE_LABEL_REVENUE] +=
        siltmark.products.isPrivateLabel(sale.product) ? sale.netCents : 0;
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "segment country display_location fiscal_year margin price_gap units_in_stockout_weeks"
            + " private_label_revenue",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), MARGIN)
            .map(
                group ->
                    group.createRow(
                        group.formatMoney(MARGIN),
                        group.getMeasure(COMPETITOR_COUNT) == 0
                            ? null
                            : group.formatMoney(PRICE_GAP),
                        group.formatCount(STOCKOUT_UNITS),
                        group.formatMoney(PRIVATE_LABEL_REVENUE))));
  }
}
