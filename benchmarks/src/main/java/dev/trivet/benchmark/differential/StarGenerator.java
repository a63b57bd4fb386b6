package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * Generates what random joins seldom reach: lookups by unique keys, later joins on the same or a
 * wider key, top rows with wide payloads, and keys with a text pattern or a wide packed domain.
 */
final class StarGenerator {
  private static final int SALE_COUNT = 6000;
  private static final int PRODUCT_COUNT = 1500;

  /** Each list identifies a product, and is in all tables. */
  private static final List<List<String>> PRODUCT_KEYS =
      List.of(
          List.of("product_id"),
          List.of("product_id"),
          List.of("code"),
          List.of("serial"),
          List.of("shelf", "slot"));

  private final Choices choices;
  private final String sales;
  private final String products;
  private final String returns;

  /** Every table's name starts with {@code prefix}. */
  StarGenerator(Choices choices, String prefix) {
    this.choices = choices;
    sales = prefix + "sales";
    products = prefix + "products";
    returns = prefix + "returns";
  }

  List<GeneratedTable> generateTables() {
    String keys =
        """
        n AS product_id, '%s' || (n * %d + %d) AS code, n::bigint * %s AS serial, n %% 40 AS shelf,
          (n - n %% 40)::decimal(9,2) AS slot"""
            .formatted(
                choices.pickText("", "SKU-", "a long prefix of a code "),
                choices.pick(List.of(1, 37)),
                choices.pick(List.of(0, 100_000)),
                choices.pickText("3", "100003", "-1000000007000"));
    String productId =
        "nullif(i * %d %% %d, 7)"
            .formatted(choices.pick(List.of(1, 7919)), PRODUCT_COUNT + PRODUCT_COUNT / 20);
    int basketCount = SALE_COUNT / choices.pickBetween(1, 5);
    return List.of(
        createTable(
            sales,
            """
            SELECT i AS id, i %% %d AS basket_id, i * 31 %% 1000 AS amount, %s,
              ('C' || n)::char(8) AS padded_code
            FROM (SELECT i, %s AS n FROM generate_series(1, %d) AS t (i)) AS t"""
                .formatted(basketCount, keys, productId, SALE_COUNT),
            choices.pickText("BY (basket_id)", "BY (basket_id)", "BY (basket_id)", "RANDOMLY")),
        createTable(
            products,
            """
            SELECT n %% 97 AS price, 'kind ' || n %% 300 AS kind, md5(n::text) || md5((-n)::text) AS note, %s,
              ('C' || n)::char(12) AS padded_code
            FROM generate_series(0, %d) AS t (n)"""
                .formatted(keys, PRODUCT_COUNT - 1),
            choices.pickText("BY (product_id)", "BY (product_id)", "BY (code)", "RANDOMLY")),
        createTable(
            returns,
            """
            SELECT basket_id, id %% 89 AS refund, product_id, code, serial, shelf, slot, padded_code
            FROM %s WHERE id %% %d = 0"""
                .formatted(sales, choices.pick(List.of(7, 23, 61))),
            choices.pickText("BY (basket_id)", "BY (basket_id)", "BY (product_id)")));
  }

  TestCase generateCase(List<GeneratedTable> tables) {
    return generateCase(tables, PRODUCT_KEYS);
  }

  /** Joins on a {@code char(n)} key with a pattern, whose padding differs between the tables. */
  TestCase generatePaddedKeyCase(List<GeneratedTable> tables) {
    return generateCase(tables, List.of(List.of("padded_code")));
  }

  private TestCase generateCase(List<GeneratedTable> tables, List<List<String>> productKeys) {
    List<String> settings = new ArrayList<>(TestCase.generateSettings(choices));
    if (choices.decide(0.7)) {
      settings.addAll(
          List.of(
              "RESET trivet.join_distribution",
              "RESET trivet.runtime_filters",
              "RESET trivet.query_memory_bytes"));
    }
    List<String> keys = choices.pick(productKeys);
    Sql rows =
        Sql.of(
            "%s AS s " + choices.pickText("", "", "LEFT ") + "JOIN %s AS p ON %s%s%s",
            Sql.of(sales),
            Sql.of(products),
            formatEqualities("p", keys),
            choices.decide(0.4) ? createSecondLookup().makeOptional() : Sql.EMPTY,
            choices.decide(0.7) ? generateLaterJoin(keys).makeOptional() : Sql.EMPTY);
    return new TestCase(tables, settings, generateQuery(rows));
  }

  private Sql createSecondLookup() {
    return Sql.of("\nJOIN %s AS q ON q.product_id = s.amount AND q.price < 90", Sql.of(products));
  }

  /** A condition on the price keeps the join above that of the products. */
  private Sql generateLaterJoin(List<String> productKeys) {
    List<String> keys = new ArrayList<>(productKeys);
    if (choices.decide(0.7)) {
      keys.add("basket_id");
    }
    Sql condition = Sql.of("%s AND r.refund < p.price", formatEqualities("r", keys));
    return Sql.of(
        choices.pickText(
            "\nWHERE EXISTS (SELECT 1 FROM %s AS r WHERE %s)",
            "\nWHERE EXISTS (SELECT 1 FROM %s AS r WHERE %s)",
            "\nWHERE NOT EXISTS (SELECT 1 FROM %s AS r WHERE %s)",
            "\nJOIN %s AS r ON %s",
            "\nLEFT JOIN %s AS r ON %s"),
        Sql.of(returns),
        condition);
  }

  private Sql generateQuery(Sql rows) {
    return Sql.of(
        choices.pickText(
            "SELECT s.id, s.code, p.price, p.kind FROM %s",
            "SELECT p.note, count(*) FROM %s GROUP BY p.note, s.amount",
            "SELECT s.id, p.note FROM %s",
            "SELECT p.kind, count(*), sum(s.amount * (p.price + p.shelf)) FROM %s GROUP BY 1",
            "SELECT s.basket_id, s.code, sum(p.price) FROM %s GROUP BY 1, 2",
            "SELECT s.id, sum(p.price) OVER (PARTITION BY s.basket_id) FROM %s",
            "SELECT s.amount AS c1, s.id AS c2, p.note FROM %s ORDER BY c1 DESC, c2 LIMIT 10",
            "SELECT s.amount + p.price AS c1, s.id AS c2, p.note FROM %s ORDER BY c1 NULLS LAST, c2 LIMIT 5",
            """
            WITH x AS (SELECT s.code, s.basket_id, p.price FROM %s)
            SELECT code FROM x WHERE price < 50 INTERSECT SELECT code FROM x WHERE basket_id > 99"""),
        rows);
  }

  private static Sql formatEqualities(String alias, List<String> keys) {
    return Sql.joinDroppable(
        " AND ", keys.stream().map(key -> Sql.of(alias + "." + key + " = s." + key)).toList());
  }

  private static GeneratedTable createTable(String name, String query, String distribution) {
    Relation relation = new Relation(Sql.of(name), List.of(), 0);
    return new GeneratedTable(
        "TABLE", relation, "AS " + query, "DISTRIBUTED " + distribution, List.of(), 1);
  }
}
