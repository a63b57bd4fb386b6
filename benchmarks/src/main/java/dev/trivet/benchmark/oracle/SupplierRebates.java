package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.Promotions;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Sales;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Query q10. It has tens of millions of groups at full size, so its own scan is divided by
 * promotion. A task's groups are then complete, and it keeps only their top rows.
 */
final class SupplierRebates extends Variant {
  private static final int LIMIT = 500;

  /** A task then holds at most about a million groups. */
  private static final long BASKETS_PER_TASK = 1_000_000_000;

  private static final List<String> DEPARTMENTS = List.of("Snacks", "Beverages");

  private record GroupKey(int promotion, int supplier, int tenderType) {}

  private final List<String> promotionNames;
  private final List<String> supplierNames;
  private final List<String> tenderTypes;
  private final int taskCount;

  SupplierRebates(Siltmark siltmark, String name, BasketFilter filter) {
    super(siltmark, name, filter);
    promotionNames = sortNames(Grouping.listNames(siltmark.promotions.count, Promotions::getName));
    supplierNames = sortNames(Grouping.listNames(siltmark.suppliers.count, Suppliers::getName));
    tenderTypes = sortNames(siltmark.baskets.tenderType.getValues());
    taskCount = 2 + (int) (siltmark.baskets.count / BASKETS_PER_TASK);
  }

  @Override
  @Nullable Aggregator createAggregator(Scope scope, PartialResult result) {
    return null;
  }

  @Override
  List<Consumer<PartialResult>> listOwnTasks() {
    return IntStream.range(0, taskCount)
        .<Consumer<PartialResult>>mapToObj(
            index ->
                result -> addTopRows(index, siltmark.baskets.count, result.getTopRows(name, LIMIT)))
        .toList();
  }

  /** A row holds the ranks of its names, so that its numbers sort as the query does. */
  private void addTopRows(int taskIndex, long firstRepeatedBasket, TopRows rows) {
    Baskets baskets = siltmark.baskets;
    BitSet stores = new BitSet();
    IntStream.range(0, siltmark.stores.count)
        .filter(store -> filter.hasRegion(Stores.getRegion(store)))
        .forEach(stores::set);
    Map<GroupKey, long[]> groups = new HashMap<>();
    long endBasket = baskets.getFirstId(filter.endDay());
    for (long basket = baskets.getFirstId(filter.firstDay()); basket < endBasket; basket++) {
      if (stores.get(baskets.getStore(basket))) {
        addBasket(basket, taskIndex, basket < firstRepeatedBasket ? 1 : 2, groups);
      }
    }
    groups.forEach(
        (key, sums) -> {
          if (rows.mayKeep(-sums[0])) {
            rows.addRow(
                -sums[0],
                Collections.binarySearch(promotionNames, Promotions.getName(key.promotion)),
                Collections.binarySearch(supplierNames, Suppliers.getName(key.supplier)),
                tenderTypes.indexOf(baskets.tenderType.getValues().get(key.tenderType)),
                sums[1]);
          }
        });
  }

  private void addBasket(long basket, int taskIndex, long copyCount, Map<GroupKey, long[]> groups) {
    Baskets baskets = siltmark.baskets;
    for (int line = baskets.getLineCount(basket); line > 0; line--) {
      long key = Sales.getKey(basket, line);
      int promotion = siltmark.sales.getPromotion(key);
      // The remainder of NULL is negative.
      if (promotion % taskCount != taskIndex || !siltmark.promotions.isSupplierFunded(promotion)) {
        continue;
      }
      SaleLine sale = new SaleLine(siltmark);
      sale.computeValues(
          key, baskets.getDay(basket) / Calendar.DAYS_PER_WEEK, baskets.getStore(basket));
      int department = Products.getDepartment(siltmark.products.getCategory(sale.product));
      if (DEPARTMENTS.contains(Products.DEPARTMENTS.get(department))) {
        GroupKey group =
            new GroupKey(
                promotion,
                siltmark.products.getSupplier(sale.product),
                baskets.tenderType.drawCode(basket));
        long[] sums = groups.computeIfAbsent(group, _ -> new long[2]);
        sums[0] += copyCount * sale.discountCents;
        sums[1] += copyCount * sale.quantity;
      }
    }
  }

  /** New sales reach the query's quarter only after hundreds of loads. It is then scanned again. */
  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    boolean hasNewSales = firstRepeatedBasket < siltmark.baskets.getFirstId(filter.endDay());
    TopRows rows = hasNewSales ? new TopRows(LIMIT) : result.getTopRows(name, LIMIT);
    for (int index = 0; hasNewSales && index < taskCount; index++) {
      addTopRows(index, firstRepeatedBasket, rows);
    }
    return collectRows(
        "promotion_name supplier_name tender_type units rebate_due",
        rows.listRows().stream()
            .map(
                row ->
                    Arrays.asList(
                        promotionNames.get((int) row[1]),
                        supplierNames.get((int) row[2]),
                        tenderTypes.get((int) row[3]),
                        Long.toString(row[4]),
                        formatCents(-row[0]))));
  }

  private static List<String> sortNames(List<String> names) {
    return names.stream().sorted().toList();
  }
}
