package dev.trivet.benchmark.shapes;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.KeyHasher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates joins of 6 to 10 of Siltmark's tables. Several filters are correlated within a table or
 * across two, and the customer, product and promotion keys are skewed.
 */
public final class AdHocJoinGenerator {
  private static final int QUERY_COUNT = 30;
  private static final Pattern ALIAS = Pattern.compile("\\b([a-z]+)\\.");

  /**
   * A query has at most one of the date filters and one of the price filters, since two would leave
   * no row. A question mark stands for a digit from 1 to 9, which is the same throughout a filter.
   */
  private static final List<String> DATE_FILTERS =
      List.of(
          "b.basket_date >= DATE '2026-0?-01' AND s.sale_date >= DATE '2026-0?-01'",
          "l.received_date < DATE '2024-0?-20' AND s.sale_date < DATE '2024-0?-20'",
          "cal.fiscal_year = 2025 AND cal.month_number = ?");

  private static final List<String> PRICE_FILTERS =
      List.of(
          "pr.discount_percent >= 3? AND s.discount_amount > ?",
          "p.list_price > ? AND s.unit_price > ?",
          "l.unit_cost < 0.? + 0.5 AND p.list_price < 1.?");

  private static final List<String> OTHER_FILTERS =
      List.of(
          "b.line_count >= 2? AND s.line_number >= 2?",
          "b.channel = 'Delivery' AND b.line_count > ?",
          "b.customer_id < ?0",
          "c.household_size >= 5 AND c.segment = 'Family'",
          "cal.is_holiday",
          "cat.is_perishable AND cat.department = 'Bakery'",
          "hs.region = st.region",
          "i.stockout_hours > 3?",
          "sp.display_location = 'End cap'",
          "sp.shelf_price > sp.competitor_price",
          "l.expiry_date < s.sale_date + 1?",
          "p.product_name LIKE 'Smoked%'",
          "r.return_date <= s.sale_date + ?",
          "st.store_format = 'Superstore'",
          "su.country IN ('ES', 'VN')");

  private static final List<String> JOINS =
      List.of(
          "baskets b ON b.basket_id = s.basket_id",
          "customers c ON c.customer_id = b.customer_id",
          "stores hs ON hs.store_id = c.home_store_id",
          "stores st ON st.store_id = s.store_id",
          "products p ON p.product_id = s.product_id",
          "categories cat ON cat.category_id = p.category_id",
          "lots l ON l.lot_id = s.lot_id",
          "suppliers su ON su.supplier_id = l.supplier_id",
          "promotions pr ON pr.promotion_id = s.promotion_id",
          "calendar cal ON cal.calendar_date = s.sale_date",
          "store_prices sp ON sp.store_id = s.store_id AND sp.product_id = s.product_id AND sp.week_id = cal.week_id",
          "inventory i ON i.store_id = s.store_id AND i.product_id = s.product_id AND i.week_id = cal.week_id",
          "returns r ON r.basket_id = s.basket_id AND r.line_number = s.line_number");

  private static final List<String> GROUP_KEYS =
      List.of(
          "b.channel",
          "b.tender_type",
          "c.segment",
          "c.age_band",
          "hs.region",
          "st.store_name",
          "p.brand",
          "p.product_name",
          "cat.department",
          "l.warehouse_code",
          "su.country",
          "pr.mechanic",
          "cal.month_number",
          "sp.display_location",
          "r.reason",
          "s.scan_method",
          "s.quantity");

  private static final List<String> MEASURES =
      List.of(
          "sum(s.net_amount)",
          "sum(s.discount_amount)",
          "max(s.unit_price)",
          "max(b.line_count)",
          "count(DISTINCT c.customer_id)",
          "sum(s.quantity * l.unit_cost)",
          "sum(sp.shelf_price - sp.competitor_price)",
          "max(i.wasted_units)",
          "sum(r.refund_amount)");

  private final Random random;

  private AdHocJoinGenerator(long seed) {
    random = new Random(KeyHasher.mix(seed));
  }

  /** Returns the queries of {@code seed}, named j01 to j30. */
  public static List<Query> generateQueries(long seed) {
    AdHocJoinGenerator generator = new AdHocJoinGenerator(seed);
    return IntStream.rangeClosed(1, QUERY_COUNT)
        .mapToObj(number -> new Query("j%02d".formatted(number), generator.generateSql()))
        .toList();
  }

  private String generateSql() {
    Set<String> aliases = new TreeSet<>(Set.of("s"));
    StringBuilder joins = new StringBuilder();
    int tableCount = random.nextInt(6, 11);
    while (aliases.size() < tableCount) {
      String join = JOINS.get(random.nextInt(JOINS.size()));
      Set<String> missingAliases = findAliases(join);
      missingAliases.removeAll(aliases);
      // A join's condition names its own table first.
      if (missingAliases.size() == 1
          && join.contains(" ON " + missingAliases.iterator().next() + ".")) {
        aliases.addAll(missingAliases);
        joins.append("\nJOIN ").append(join);
      }
    }
    String keys = String.join(", ", pickItems(GROUP_KEYS, aliases, 2));
    List<String> compatibleFilters = new ArrayList<>(OTHER_FILTERS);
    compatibleFilters.addAll(pickItems(DATE_FILTERS, aliases, 1));
    compatibleFilters.addAll(pickItems(PRICE_FILTERS, aliases, 1));
    String filters =
        pickItems(compatibleFilters, aliases, random.nextInt(4)).stream()
            .map(filter -> filter.replace("?", Integer.toString(random.nextInt(1, 10))))
            .collect(Collectors.joining("\n  AND "));
    return "SELECT %s, count(*), %s\nFROM sales s%s%s\nGROUP BY %s"
        .formatted(
            keys,
            String.join(", ", pickItems(MEASURES, aliases, 2)),
            joins,
            filters.isEmpty() ? "" : "\nWHERE " + filters,
            keys);
  }

  /** Returns up to {@code count} different items that read only the tables in {@code aliases}. */
  private List<String> pickItems(List<String> items, Set<String> aliases, int count) {
    List<String> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .filter(item -> aliases.containsAll(findAliases(item)))
        .limit(count)
        .toList();
  }

  private static Set<String> findAliases(String sql) {
    return ALIAS
        .matcher(sql)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
