package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates one query that reads 2 to 10 tables, or 15, which is beyond the exhaustive join search.
 * Each query's columns are c1, c2 and so on.
 */
final class QueryGenerator {
  private static final List<ValueType> COLUMN_TYPES =
      Stream.concat(
              Stream.of(ValueType.values()), Collections.nCopies(4, ValueType.INTEGER).stream())
          .toList();

  private static final double MAX_JOIN_ROW_COUNT = 1e6;

  private final Choices choices;
  private final ExpressionGenerator expressions;
  private final JoinGenerator joins;
  private final SelectGenerator selects;
  private final List<Relation> tables;
  private int aliasCount;

  private QueryGenerator(Choices choices, Templates templates, List<GeneratedTable> schema) {
    this.choices = choices;
    expressions = new ExpressionGenerator(choices, templates);
    joins = new JoinGenerator(choices, expressions);
    selects = new SelectGenerator(choices, expressions, joins, this);
    tables = new ArrayList<>(schema.stream().map(GeneratedTable::relation).toList());
  }

  /** Draws queries until one has no join that may explode, whose timeout would prove nothing. */
  static Sql generate(Choices choices, Templates templates, List<GeneratedTable> schema) {
    while (true) {
      QueryGenerator generator = new QueryGenerator(choices, templates, schema);
      Sql statement = generator.generateStatement();
      if (generator.joins.getPeakRowCount() <= MAX_JOIN_ROW_COUNT) {
        return statement;
      }
    }
  }

  private Sql generateStatement() {
    int tableCount = choices.pick(List.of(2, 2, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 10, 15));
    Sql with = Sql.EMPTY;
    if (choices.decide(0.15)) {
      int sharedCount = choices.pickBetween(1, Math.min(3, tableCount - 1));
      Relation shared = generateQuery(generateTypes(), sharedCount, List.of());
      String hint = choices.pickText("", "", "MATERIALIZED ", "NOT MATERIALIZED ");
      with = Sql.of("WITH shared AS " + hint + "(%s)\n", shared.sql()).makeOptional();
      tables.addAll(Collections.nCopies(tables.size(), shared.withSql(Sql.of("shared"))));
      tableCount = Math.max(2, tableCount - sharedCount);
    }
    Relation query = generateQuery(generateTypes(), tableCount, List.of());
    return Sql.of(
        "%s%s",
        with, choices.decide(0.3) ? addOrder(query, choices.decide(0.5)).sql() : query.sql());
  }

  /** Generates a query over {@code tableCount} tables that may refer to {@code outerScope}. */
  Relation generateQuery(List<ValueType> types, int tableCount, List<Attribute> outerScope) {
    Relation query;
    if (tableCount > 1 && choices.decide(0.1)) {
      query = generateSetOperation(types, tableCount, outerScope);
    } else if (choices.decide(0.1)) {
      query = generateWindows(types, tableCount, outerScope);
    } else {
      query = selects.generateSelect(types, tableCount, outerScope);
    }
    if (choices.decide(0.04)) {
      query = keepFirstOfGroups(query);
    }
    return choices.decide(0.08) ? wrap(addOrder(query, true)) : query;
  }

  /** Generates a FROM clause. Subqueries in it take some of the {@code tableCount} tables. */
  Relation generateFrom(int tableCount, List<Attribute> outerScope) {
    int derivedCount = choices.decide(0.3) ? choices.pickBetween(1, tableCount) : 0;
    int leafCount = tableCount - derivedCount + Math.min(1, derivedCount);
    if (leafCount > 1 && derivedCount > 0 && choices.decide(0.15)) {
      return addLateral(generateFrom(tableCount - derivedCount, outerScope), derivedCount);
    }
    List<Relation> leaves = choices.repeat(leafCount, leafCount, this::pickTable);
    if (derivedCount > 0) {
      leaves.set(
          choices.pickBetween(0, leafCount - 1),
          parenthesize(
              generateQuery(
                  generateTypes(), derivedCount, choices.decide(0.3) ? outerScope : List.of())));
    }
    return joins.generateTree(leafCount, () -> leaves.removeFirst().withAlias(createAlias()));
  }

  /** Names the columns of a query. Each may turn out to be constant. */
  static Relation createQuery(Sql sql, List<ValueType> types, double rowCount) {
    List<Attribute> attributes =
        IntStream.range(0, types.size())
            .mapToObj(
                index -> new Attribute("c" + (index + 1), types.get(index), Math.max(1, rowCount)))
            .toList();
    return new Relation(sql, attributes, rowCount);
  }

  static Sql createSelectList(List<Sql> items) {
    return Sql.join(
        ", ",
        IntStream.range(0, items.size())
            .mapToObj(index -> Sql.of("%s AS c" + (index + 1), items.get(index)))
            .toList());
  }

  private List<ValueType> generateTypes() {
    List<ValueType> types = choices.repeat(0, 4, () -> choices.pick(COLUMN_TYPES));
    types.addFirst(ValueType.INTEGER);
    return types;
  }

  private Relation pickTable() {
    if (!choices.decide(0.03)) {
      return choices.pick(tables);
    }
    List<ValueType> types = generateTypes();
    List<Sql> rows =
        choices.repeat(
            1,
            5,
            () ->
                Sql.of(
                    "(%s)",
                    Sql.join(", ", types.stream().map(expressions::generateLiteral).toList())));
    Relation values = createQuery(Sql.joinDroppable(", ", rows), types, rows.size());
    String columns = String.join(", ", getNames(values));
    return values.withSql(
        Sql.of(
            "(SELECT * FROM (VALUES %s) AS " + createAlias() + " (" + columns + "))",
            values.sql()));
  }

  private Relation addLateral(Relation left, int tableCount) {
    Relation right =
        parenthesize(generateQuery(generateTypes(), tableCount, left.attributes()))
            .withAlias(createAlias());
    Sql sql =
        Sql.of(
            "%s\n" + choices.pickText("", "LEFT ") + "JOIN LATERAL %s ON TRUE",
            left.sql(),
            right.sql());
    List<Attribute> attributes =
        Stream.concat(left.attributes().stream(), right.attributes().stream()).toList();
    return new Relation(
        sql.withReductions(left.sql()),
        attributes,
        left.rowCount() * Math.max(1, right.rowCount() / 5));
  }

  private Relation generateSetOperation(
      List<ValueType> types, int tableCount, List<Attribute> outerScope) {
    int leftCount = choices.pickBetween(1, tableCount - 1);
    Relation left = generateQuery(types, leftCount, outerScope);
    Relation right = generateQuery(types, tableCount - leftCount, outerScope);
    String operator =
        choices.pickText("UNION", "UNION", "INTERSECT", "EXCEPT") + choices.pickText("", " ALL");
    Sql sql =
        Sql.of("(%s)\n" + operator + "\n(%s)", left.sql(), right.sql())
            .withReductions(left.sql(), right.sql());
    return createQuery(sql, types, left.rowCount() + right.rowCount());
  }

  /** Calls that count rows share one order, or identical rows could pair their results freely. */
  private Relation generateWindows(
      List<ValueType> types, int tableCount, List<Attribute> outerScope) {
    Relation input =
        parenthesize(generateQuery(generateTypes(), tableCount, outerScope))
            .withAlias(createAlias());
    List<Attribute> scope = input.attributes();
    String totalOrder =
        expressions.generatePartition(scope)
            + " ORDER BY "
            + expressions.generateTotalOrder(getNames(input));
    List<Sql> items = new ArrayList<>();
    for (ValueType type : types) {
      items.add(
          switch (choices.pickBetween(0, 2)) {
            case 0 -> expressions.generateScalar(type, scope, 0);
            case 1 -> expressions.generatePeerWindow(type, scope);
            default -> expressions.generateRowWindow(type, scope, totalOrder);
          });
    }
    return createQuery(
        Sql.of("SELECT %s\nFROM %s", createSelectList(items), input.sql()),
        types,
        input.rowCount());
  }

  private Relation keepFirstOfGroups(Relation query) {
    List<String> names = new ArrayList<>(choices.shuffle(getNames(query)));
    String key = names.removeFirst();
    String order = key + (names.isEmpty() ? "" : ", " + expressions.generateTotalOrder(names));
    Sql sql =
        Sql.of(
            "SELECT DISTINCT ON ("
                + key
                + ") * FROM (%s) AS "
                + createAlias()
                + " ORDER BY "
                + order,
            query.sql());
    return wrap(query.withSql(sql.withReductions(query.sql())));
  }

  private Relation addOrder(Relation query, boolean isLimited) {
    String limit =
        isLimited
            ? choices.pickText(
                " LIMIT 1", " LIMIT 3", " LIMIT 10", " LIMIT 100", " LIMIT 5 OFFSET 2", " OFFSET 1")
            : "";
    Sql sql =
        Sql.of(
            "%s\nORDER BY " + expressions.generateTotalOrder(getNames(query)) + limit, query.sql());
    return query.withSql(sql.withReductions(query.sql()));
  }

  /** Ends a query's ORDER BY, so that another may follow. */
  private Relation wrap(Relation query) {
    return query.withSql(
        Sql.of("SELECT * FROM (%s) AS " + createAlias(), query.sql()).withReductions(query.sql()));
  }

  private static Relation parenthesize(Relation query) {
    return query.withSql(Sql.of("(%s)", query.sql()));
  }

  private static List<String> getNames(Relation relation) {
    return relation.attributes().stream().map(Attribute::name).toList();
  }

  private String createAlias() {
    return "r" + aliasCount++;
  }
}
