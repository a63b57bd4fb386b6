package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.Arrays;

/** One basket and its sales, joined with what several queries read. A scan reuses it. */
final class JoinedBasket {
  /** One row of {@code sales}. The values of an absent lot or inventory row mean nothing. */
  static final class Line {
    final SaleLine sale;
    int department;
    boolean isReturned;
    boolean hasLot;
    int lotSupplier;
    int costCents;
    int expiryDay;
    long shelf;
    int competitorCents;
    boolean hasInventory;
    int displayLocation;
    int wastedUnits;

    private Line(Siltmark siltmark) {
      sale = new SaleLine(siltmark);
    }
  }

  final Line[] lines = new Line[Baskets.MAX_LINE_COUNT];
  long id;
  int day;
  int store;
  int channel;
  int lineCount;

  /** May be {@link Siltmark#NULL}, and {@link #segment} then is too. */
  int customer;

  int segment;

  private final Siltmark siltmark;
  private final Scope scope;

  JoinedBasket(Siltmark siltmark, Scope scope) {
    this.siltmark = siltmark;
    this.scope = scope;
    Arrays.setAll(lines, _ -> new Line(siltmark));
  }

  void computeValues(long basket, int basketStore) {
    Baskets baskets = siltmark.baskets;
    id = basket;
    store = basketStore;
    day = baskets.getDay(id);
    channel = baskets.channel.drawCode(id);
    customer = baskets.getCustomer(id);
    segment =
        customer == Siltmark.NULL ? Siltmark.NULL : siltmark.customers.segment.drawCode(customer);
    lineCount = baskets.getLineCount(id);
    for (int index = 0; index < lineCount; index++) {
      computeLine(lines[index], Sales.getKey(id, index + 1));
    }
  }

  private void computeLine(Line line, long key) {
    SaleLine sale = line.sale;
    sale.computeValues(key, scope.week(), store);
    line.department = Products.getDepartment(siltmark.products.getCategory(sale.product));
    line.isReturned = !scope.isRepetition() && siltmark.sales.isReturned(key);
    line.hasLot = sale.lot != Siltmark.NULL;
    line.lotSupplier = siltmark.lots.getSupplier(sale.lot, sale.product);
    line.costCents = siltmark.lots.getCostCents(sale.lot, sale.product);
    line.expiryDay = siltmark.lots.getExpiryDay(sale.lot, sale.product, scope.week());
    line.shelf = siltmark.shelves.getId(scope.week(), store, sale.product);
    line.competitorCents = siltmark.shelves.getCompetitorCents(line.shelf, sale.product);
    line.wastedUnits = siltmark.shelves.getWastedUnits(line.shelf);
    line.hasInventory = siltmark.shelves.hasInventory(line.shelf);
    line.displayLocation = siltmark.shelves.displayLocation.drawCode(line.shelf);
  }
}
