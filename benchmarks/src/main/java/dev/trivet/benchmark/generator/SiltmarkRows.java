package dev.trivet.benchmark.generator;

import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Customers;
import dev.trivet.benchmark.siltmark.Lots;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Promotions;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Shelves;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.time.LocalDate;
import java.time.format.TextStyle;
import java.util.Locale;

/** Adds the rows of one id to a buffer, with the columns of {@code workload/schema.sql}. */
final class SiltmarkRows {
  private final Siltmark siltmark;
  private final RowBuffer row;
  private final boolean repeatsBaskets;
  private final SaleLine line;

  /** With {@code repeatsBaskets}, each basket gets the id of its repetition in new sales. */
  SiltmarkRows(Siltmark siltmark, RowBuffer row, boolean repeatsBaskets) {
    this.siltmark = siltmark;
    this.row = row;
    this.repeatsBaskets = repeatsBaskets;
    line = new SaleLine(siltmark);
  }

  void addDay(long id) {
    int day = (int) id;
    LocalDate date = Calendar.getDate(day);
    row.addDate(day);
    row.addNumber(day / Calendar.DAYS_PER_WEEK);
    row.addNumber(Calendar.getFiscalYear(day));
    row.addNumber(Calendar.getFiscalQuarter(day));
    row.addNumber(date.getMonthValue());
    row.addText(date.getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US));
    row.addBoolean(siltmark.calendar.isHoliday(day));
    row.endRow();
  }

  void addCategory(long id) {
    int department = Products.getDepartment((int) id);
    row.addNumber(id);
    row.addText("Category " + id);
    row.addCode(Products.DEPARTMENTS, department);
    row.addBoolean(Products.isPerishable(department));
    row.endRow();
  }

  void addStore(long id) {
    int store = (int) id;
    row.addNumber(store);
    row.addText(Stores.getName(store));
    row.addCode(Stores.REGIONS, Stores.getRegion(store));
    row.addChoice(siltmark.stores.format, store);
    row.addNumber(siltmark.stores.getFloorArea(store));
    row.addDate(siltmark.stores.getOpenedDay(store));
    row.endRow();
  }

  void addSupplier(long id) {
    int supplier = (int) id;
    row.addNumber(supplier);
    row.addText(Suppliers.getName(supplier));
    row.addCode(Suppliers.COUNTRIES, Suppliers.getCountry(supplier));
    row.addNumber(siltmark.suppliers.getTier(supplier));
    row.endRow();
  }

  void addProduct(long id) {
    int product = (int) id;
    Products products = siltmark.products;
    row.addNumber(product);
    row.addText(products.getName(product));
    row.addText(Products.getBrandName(products.getBrand(product)));
    row.addNumber(products.getCategory(product));
    row.addNumber(products.getSupplier(product));
    row.addBoolean(products.isPrivateLabel(product));
    row.addNumber(products.getListCents(product));
    row.endRow();
  }

  void addPromotion(long id) {
    int promotion = (int) id;
    Promotions promotions = siltmark.promotions;
    row.addNumber(promotion);
    row.addText(Promotions.getName(promotion));
    row.addChoice(promotions.mechanic, promotion);
    row.addChoice(promotions.media, promotion);
    row.addBoolean(promotions.isSupplierFunded(promotion));
    row.addNumber(promotions.getDiscountPercent(promotion));
    row.endRow();
  }

  void addCustomer(long id) {
    int customer = (int) id;
    Customers customers = siltmark.customers;
    row.addNumber(customer);
    row.addChoice(customers.segment, customer);
    row.addNullableCode(Customers.AGE_BANDS, customers.getAgeBand(customer));
    row.addText(customers.getPostcode(customer));
    row.addNumber(customers.getHouseholdSize(customer));
    row.addNumber(customers.getHomeStore(customer));
    row.addDate(customers.getJoinedDay(customer));
    row.endRow();
  }

  void addLot(long lot) {
    Lots lots = siltmark.lots;
    int product = lots.getProduct(lot);
    int week = lots.getWeek(lot);
    row.addNumber(lot);
    row.addNumber(product);
    row.addNumber(lots.getSupplier(lot, product));
    row.addCode(Lots.WAREHOUSES, lots.getWarehouse(lot));
    row.addHexadecimal(lots.getBatchCode(lot));
    row.addDate(lots.getReceivedDay(lot, week));
    row.addDate(lots.getExpiryDay(lot, product, week));
    row.addNumber(lots.getCostCents(lot, product));
    row.addBoolean(lots.isRecalled(lot));
    row.endRow();
  }

  void addStorePrice(long shelf) {
    Shelves shelves = siltmark.shelves;
    int store = shelves.getStore(shelf);
    int product = shelves.getProduct(shelf);
    int week = shelves.getWeek(shelf);
    row.addNumber(store);
    row.addNumber(product);
    row.addNumber(week);
    row.addNumber(shelves.getPriceCents(week, store, product));
    row.addNullableNumber(shelves.getCompetitorCents(shelf, product));
    row.addChoice(shelves.displayLocation, shelf);
    row.endRow();
  }

  void addInventory(long shelf) {
    Shelves shelves = siltmark.shelves;
    if (shelves.hasInventory(shelf)) {
      row.addNumber(shelves.getStore(shelf));
      row.addNumber(shelves.getProduct(shelf));
      row.addNumber(shelves.getWeek(shelf));
      row.addNumber(shelves.getOnHandUnits(shelf));
      row.addNumber(shelves.getWastedUnits(shelf));
      row.addNumber(shelves.getStockoutHours(shelf));
      row.endRow();
    }
  }

  void addBasket(long basket) {
    Baskets baskets = siltmark.baskets;
    int day = baskets.getDay(basket);
    row.addNumber(getStoredId(basket));
    row.addNumber(baskets.getStore(basket));
    row.addNullableNumber(baskets.getCustomer(basket));
    row.addDate(day);
    row.addTimestamp(day, baskets.getCheckoutSecond(basket));
    row.addChoice(baskets.channel, basket);
    row.addChoice(baskets.tenderType, basket);
    row.addNumber(baskets.getLineCount(basket));
    row.addHexadecimal(baskets.getReceiptCode(basket));
    row.endRow();
  }

  void addSales(long basket) {
    Baskets baskets = siltmark.baskets;
    int day = baskets.getDay(basket);
    int store = baskets.getStore(basket);
    int checkoutSecond = baskets.getCheckoutSecond(basket);
    int lineCount = baskets.getLineCount(basket);
    for (int lineNumber = 1; lineNumber <= lineCount; lineNumber++) {
      line.computeValues(Sales.getKey(basket, lineNumber), day / Calendar.DAYS_PER_WEEK, store);
      row.addNumber(getStoredId(basket));
      row.addNumber(lineNumber);
      row.addDate(day);
      row.addNumber(store);
      row.addNumber(line.product);
      row.addNullableNumber(line.promotion);
      row.addNullableNumber(line.lot);
      row.addNumber(line.quantity);
      row.addNumber(line.unitCents);
      row.addNumber(line.discountCents);
      row.addNumber(line.netCents);
      row.addNumber(line.netCents * siltmark.products.getTaxPercent(line.product) / 100);
      row.addChoice(siltmark.sales.scanMethod, line.key);
      row.addTimestamp(day, checkoutSecond - siltmark.sales.getSecondsBeforeCheckout(line.key));
      row.endRow();
    }
  }

  void addReturns(long basket) {
    Baskets baskets = siltmark.baskets;
    Sales sales = siltmark.sales;
    int lineCount = baskets.getLineCount(basket);
    for (int lineNumber = 1; lineNumber <= lineCount; lineNumber++) {
      long key = Sales.getKey(basket, lineNumber);
      if (sales.isReturned(key)) {
        int day = baskets.getDay(basket);
        line.computeValues(key, day / Calendar.DAYS_PER_WEEK, baskets.getStore(basket));
        row.addNumber(getStoredId(basket));
        row.addNumber(lineNumber);
        row.addDate(day + sales.getDaysUntilReturn(key));
        row.addChoice(sales.returnReason, key);
        row.addNumber(line.netCents);
        row.endRow();
      }
    }
  }

  private long getStoredId(long basket) {
    return repeatsBaskets ? siltmark.baskets.getRepeatedId(basket) : basket;
  }
}
