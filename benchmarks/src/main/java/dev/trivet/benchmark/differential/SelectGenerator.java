package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates SELECT blocks: filters, subqueries, grouping and DISTINCT. */
final class SelectGenerator {
  private final Choices choices;
  private final ExpressionGenerator expressions;
  private final JoinGenerator joins;
  private final QueryGenerator queries;

  SelectGenerator(
      Choices choices,
      ExpressionGenerator expressions,
      JoinGenerator joins,
      QueryGenerator queries) {
    this.choices = choices;
    this.expressions = expressions;
    this.joins = joins;
    this.queries = queries;
  }

  Relation generateSelect(List<ValueType> types, int tableCount, List<Attribute> outerScope) {
    int filterTableCount = takeTables(tableCount, 0.35);
    int itemTableCount = takeTables(tableCount - filterTableCount, 0.18);
    Relation from =
        queries.generateFrom(tableCount - filterTableCount - itemTableCount, outerScope);
    List<Attribute> scope = from.attributes();
    List<Attribute> wideScope = Stream.concat(scope.stream(), outerScope.stream()).toList();
    List<Sql> terms =
        choices.repeat(
            0,
            choices.pickBetween(0, 2),
            () -> expressions.generatePredicate(choices.decide(0.3) ? wideScope : scope));
    if (!outerScope.isEmpty() && choices.decide(0.8)) {
      terms.add(joins.generateEquality(outerScope, joins.pickKey(scope, Double.MAX_VALUE)));
    }
    if (filterTableCount > 0) {
      Sql subquery =
          generateSubquery(
              ValueType.BOOLEAN, filterTableCount, choices.decide(0.2) ? wideScope : scope, true);
      terms.add(
          choices.decide(0.4)
              ? Sql.of("(%s OR %s)", subquery, expressions.generatePredicate(scope))
                  .withReductions(subquery)
              : subquery);
    }
    Sql where =
        terms.isEmpty()
            ? Sql.EMPTY
            : Sql.of("\nWHERE %s", Sql.joinDroppable(" AND ", terms)).makeOptional();
    Relation input = from.withSql(Sql.of("\nFROM %s%s", from.sql(), where));
    return choices.decide(0.4)
        ? generateGrouping(types, input, itemTableCount)
        : generateProjection(types, input, choices.decide(0.2) ? wideScope : scope, itemTableCount);
  }

  private int takeTables(int tableCount, double probability) {
    return tableCount > 1 && choices.decide(probability)
        ? choices.pickBetween(1, Math.min(3, tableCount - 1))
        : 0;
  }

  private Relation generateProjection(
      List<ValueType> types, Relation input, List<Attribute> scope, int subqueryTableCount) {
    List<Sql> items =
        new ArrayList<>(
            types.stream().map(type -> expressions.generateScalar(type, scope, 2)).toList());
    if (subqueryTableCount > 0) {
      int index = choices.pickBetween(0, types.size() - 1);
      items.set(index, generateSubquery(types.get(index), subqueryTableCount, scope, true));
    }
    Sql distinct = choices.decide(0.12) ? Sql.of("DISTINCT ").makeOptional() : Sql.EMPTY;
    Sql sql =
        Sql.of("SELECT %s%s%s", distinct, QueryGenerator.createSelectList(items), input.sql());
    return QueryGenerator.createQuery(sql, types, input.rowCount());
  }

  private Relation generateGrouping(List<ValueType> types, Relation input, int subqueryTableCount) {
    List<Attribute> scope = input.attributes();
    List<Attribute> keys =
        choices.repeat(0, 3, () -> choices.pick(scope)).stream().distinct().toList();
    boolean hasSets = !keys.isEmpty() && choices.decide(0.2);
    List<Sql> items =
        types.stream().map(type -> generateGroupItem(type, keys, scope, hasSets)).toList();
    Sql having = Sql.EMPTY;
    if (subqueryTableCount > 0) {
      Sql subquery =
          generateSubquery(
              ValueType.BOOLEAN,
              subqueryTableCount,
              keys.isEmpty() ? List.of(new Attribute("count(*)", ValueType.INTEGER, 1)) : keys,
              !keys.isEmpty());
      having = Sql.of("\nHAVING %s", subquery).makeOptional();
    } else if (choices.decide(0.2)) {
      having =
          Sql.of(
                  "\nHAVING %s " + choices.pickText(">=", "<>", "<") + " %s",
                  expressions.generateAggregate(ValueType.INTEGER, scope),
                  expressions.generateLiteral(ValueType.INTEGER))
              .makeOptional();
    }
    Sql sql =
        Sql.of(
            "SELECT %s%s%s%s",
            QueryGenerator.createSelectList(items),
            input.sql(),
            generateGroupBy(keys, hasSets),
            having);
    return QueryGenerator.createQuery(sql, types, keys.isEmpty() ? 1 : input.rowCount());
  }

  private Sql generateGroupItem(
      ValueType type, List<Attribute> keys, List<Attribute> scope, boolean hasSets) {
    if (hasSets && type == ValueType.INTEGER && choices.decide(0.2)) {
      return Sql.of("grouping(%s, %s)", choices.pick(keys).toSql(), keys.getLast().toSql())
          .withReductions(type.createNull());
    }
    boolean usesKey = keys.stream().anyMatch(key -> key.type() == type) && choices.decide(0.6);
    return usesKey
        ? expressions.generateScalar(type, keys, 1)
        : expressions.generateAggregate(type, scope);
  }

  private Sql generateGroupBy(List<Attribute> keys, boolean hasSets) {
    if (keys.isEmpty()) {
      return Sql.EMPTY;
    }
    Sql list = Sql.joinDroppable(", ", keys.stream().map(Attribute::toSql).toList());
    String sets =
        choices.pickText(
            "ROLLUP (%s)",
            "CUBE (%s)",
            "GROUPING SETS (%s, ())",
            "GROUPING SETS ((%s), (" + keys.getFirst().name() + "))");
    return Sql.of("\nGROUP BY %s", hasSets ? Sql.of(sets, list).withReductions(list) : list);
  }

  private Sql generateSubquery(
      ValueType type, int tableCount, List<Attribute> scope, boolean mayCorrelate) {
    List<Attribute> outerScope = mayCorrelate && choices.decide(0.6) ? scope : List.of();
    Sql subquery =
        type == ValueType.BOOLEAN
            ? generateSubqueryPredicate(tableCount, scope, outerScope)
            : generateScalarSubquery(type, tableCount, outerScope);
    return subquery.withReductions(type.createNull());
  }

  private Sql generateSubqueryPredicate(
      int tableCount, List<Attribute> scope, List<Attribute> outerScope) {
    ValueType type = joins.pickKey(scope, Double.MAX_VALUE).type();
    Sql operand = expressions.generateScalar(type, scope, choices.pickBetween(0, 1));
    String comparison = choices.pickText("=", "<>", "<", ">=");
    if (choices.decide(0.2)) {
      return Sql.of(
          "(%s " + comparison + " %s)",
          operand,
          generateScalarSubquery(type, tableCount, outerScope));
    }
    String negation = choices.pickText("", "NOT ");
    if (expressions.isPostgresql() && choices.decide(0.15)) {
      // DuckDB compares rows as values, in which NULL equals NULL.
      Sql pairs =
          queries.generateQuery(List.of(type, ValueType.INTEGER), tableCount, outerScope).sql();
      return Sql.of(
          "((%s, %s) " + negation + "IN (%s))",
          operand,
          expressions.generateScalar(ValueType.INTEGER, scope, 0),
          pairs);
    }
    Sql query = queries.generateQuery(List.of(type), tableCount, outerScope).sql();
    return switch (choices.pickBetween(0, 4)) {
      case 0, 1 -> Sql.of("(" + negation + "EXISTS (%s))", query);
      case 2, 3 -> Sql.of("(%s " + negation + "IN (%s))", operand, query);
      default ->
          Sql.of("(%s " + comparison + choices.pickText(" ANY", " ALL") + " (%s))", operand, query);
    };
  }

  private Sql generateScalarSubquery(ValueType type, int tableCount, List<Attribute> outerScope) {
    if (choices.decide(0.3)) {
      return Sql.of(
          "(%s ORDER BY c1 LIMIT 1)",
          queries.generateQuery(List.of(type), tableCount, outerScope).sql());
    }
    Relation from = queries.generateFrom(tableCount, outerScope);
    Sql condition =
        outerScope.isEmpty()
            ? expressions.generatePredicate(from.attributes())
            : joins.generateEquality(
                outerScope, joins.pickKey(from.attributes(), Double.MAX_VALUE));
    return Sql.of(
        "(SELECT %s FROM %s%s)",
        expressions.generateAggregate(type, from.attributes()),
        from.sql(),
        Sql.of(" WHERE %s", condition).makeOptional());
  }
}
