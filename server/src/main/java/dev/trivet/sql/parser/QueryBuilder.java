package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getNames;
import static dev.trivet.sql.parser.Tokens.getPosition;

import dev.trivet.columnar.SqlState;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.FrameUnit;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import dev.trivet.sql.ast.QueryBody.SelectItem;
import dev.trivet.sql.ast.QueryBody.SetOperation;
import dev.trivet.sql.ast.QueryBody.SetOperator;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.WindowDefinition;
import dev.trivet.sql.ast.WindowDefinition.FrameBound;
import dev.trivet.sql.ast.WindowDefinition.FrameClause;
import dev.trivet.sql.parser.PostgresParser.CommonTableContext;
import dev.trivet.sql.parser.PostgresParser.FrameBoundContext;
import dev.trivet.sql.parser.PostgresParser.FromItemContext;
import dev.trivet.sql.parser.PostgresParser.IdentifierContext;
import dev.trivet.sql.parser.PostgresParser.JoinClauseContext;
import dev.trivet.sql.parser.PostgresParser.LimitClauseContext;
import dev.trivet.sql.parser.PostgresParser.NamedWindowContext;
import dev.trivet.sql.parser.PostgresParser.OffsetClauseContext;
import dev.trivet.sql.parser.PostgresParser.OrderByContext;
import dev.trivet.sql.parser.PostgresParser.OrderItemContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.QuantifierContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.QueryPrimaryContext;
import dev.trivet.sql.parser.PostgresParser.QueryTermContext;
import dev.trivet.sql.parser.PostgresParser.SampleClauseContext;
import dev.trivet.sql.parser.PostgresParser.SelectBlockContext;
import dev.trivet.sql.parser.PostgresParser.SelectItemContext;
import dev.trivet.sql.parser.PostgresParser.TablePrimaryContext;
import dev.trivet.sql.parser.PostgresParser.WindowContext;
import dev.trivet.sql.parser.PostgresParser.WithClauseContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Converts the clauses of one statement's queries. */
final class QueryBuilder {
  private final ExpressionBuilder expressions = new ExpressionBuilder(this);

  /** Returns {@code SELECT columnNames FROM table}, with every column if there are no names. */
  static Query selectColumns(QualifiedNameContext table, List<String> columnNames) {
    int position = getPosition(table);
    List<SqlExpression> items = new ArrayList<>();
    columnNames.forEach(name -> items.add(new SqlExpression.ColumnName(List.of(), name, position)));
    if (items.isEmpty()) {
      items.add(new SqlExpression.Star(List.of(), position));
    }
    return Query.of(SelectBlock.of(items, new FromItem.NamedTable(Tokens.getQualifiedName(table))));
  }

  ExpressionBuilder getExpressionBuilder() {
    return expressions;
  }

  List<Query.CommonTable> buildCommonTables(QueryContext query) {
    WithClauseContext clause = query.withClause();
    if (clause == null) {
      return List.of();
    }
    if (clause.recursive == null) {
      return clause.commonTable().stream().map(table -> buildCommonTable(table, false)).toList();
    }
    RecursiveClause references = new RecursiveClause(clause);
    return references.sortTables().stream()
        .map(table -> buildCommonTable(table, references.checkRecursion(table)))
        .toList();
  }

  Query buildQuery(QueryContext query) {
    if (query.rowChange() != null) {
      throw SqlException.unsupported(
          "a data-modifying statement inside another statement", getPosition(query.rowChange()));
    }
    QueryBody body =
        buildSetOperations(
            query.queryTerm().stream().map(this::buildTerm).toList(), query.setOperator());
    List<Query.CommonTable> commonTables = buildCommonTables(query);
    LimitClauseContext limit = query.limitClause();
    OffsetClauseContext offset = query.offsetClause();
    Query outer =
        new Query(
            commonTables,
            body,
            buildOrder(query.orderBy()),
            limit == null ? null : buildLimit(limit),
            offset == null ? null : expressions.build(offset.expression()),
            limit != null && limit.ties != null);
    return body instanceof Query inner ? mergeClauses(outer, inner, getPosition(query)) : outer;
  }

  List<Query.OrderItem> buildOrder(@Nullable OrderByContext order) {
    return order == null
        ? List.of()
        : order.orderItem().stream().map(this::buildOrderItem).toList();
  }

  WindowDefinition buildWindow(WindowContext window) {
    FrameClause frame = null;
    if (window.unit != null) {
      List<FrameBound> bounds = window.frameBound().stream().map(this::buildFrameBound).toList();
      frame =
          new FrameClause(
              getEnumValue(FrameUnit.class, window.unit),
              bounds.getFirst(),
              bounds.size() == 2 ? bounds.getLast() : new FrameBound(BoundKind.CURRENT_ROW, null));
    }
    return new WindowDefinition(
        Tokens.getOptionalName(window.identifier()),
        false,
        expressions.buildAll(window.expressions()),
        buildOrder(window.orderBy()),
        frame,
        getPosition(window));
  }

  /** Clauses after a parenthesized query belong to that query, as if it had no parentheses. */
  private static Query mergeClauses(Query outer, Query inner, int position) {
    if ((!outer.commonTables().isEmpty() && !inner.commonTables().isEmpty())
        || (!outer.order().isEmpty() && !inner.order().isEmpty())
        || (outer.limit() != null && inner.limit() != null)
        || (outer.offset() != null && inner.offset() != null)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "multiple WITH, ORDER BY, LIMIT or OFFSET clauses not allowed",
          position);
    }
    return new Query(
        outer.commonTables().isEmpty() ? inner.commonTables() : outer.commonTables(),
        inner.body(),
        outer.order().isEmpty() ? inner.order() : outer.order(),
        outer.limit() == null ? inner.limit() : outer.limit(),
        outer.offset() == null ? inner.offset() : outer.offset(),
        outer.withTies() || inner.withTies());
  }

  private Query.CommonTable buildCommonTable(CommonTableContext table, boolean recursive) {
    return new Query.CommonTable(
        Tokens.getTruncatedName(table.identifier()),
        getNames(table.nameList()),
        table.materialized != null && table.not == null,
        recursive,
        buildQuery(table.query()),
        getPosition(table));
  }

  private SqlExpression buildLimit(LimitClauseContext limit) {
    if (limit.expression() != null) {
      return expressions.build(limit.expression());
    }
    return limit.all != null
        ? new SqlExpression.Literal(LiteralKind.NULL, "", getPosition(limit))
        : new SqlExpression.Literal(LiteralKind.NUMBER, "1", getPosition(limit));
  }

  private Query.OrderItem buildOrderItem(OrderItemContext item) {
    boolean descending = item.descending != null;
    return new Query.OrderItem(
        expressions.build(item.expression()),
        descending,
        item.first != null || (descending && item.last == null));
  }

  private FrameBound buildFrameBound(FrameBoundContext bound) {
    if (bound.direction == null) {
      return new FrameBound(BoundKind.CURRENT_ROW, null);
    }
    BoundKind kind = getEnumValue(BoundKind.class, bound.direction);
    return bound.value() == null
        ? new FrameBound(BoundKind.valueOf("UNBOUNDED_" + kind), null)
        : new FrameBound(kind, expressions.build(bound.value()));
  }

  private QueryBody buildTerm(QueryTermContext term) {
    return buildSetOperations(
        term.queryPrimary().stream().map(this::buildPrimary).toList(), term.intersectOperator());
  }

  /** A run of equal operators becomes one node, so that a long UNION ALL does not nest. */
  private static QueryBody buildSetOperations(
      List<QueryBody> operands, List<? extends ParserRuleContext> operators) {
    QueryBody result = operands.getFirst();
    int depth = 0;
    for (int start = 0, end = 0; start < operators.size(); start = end) {
      ParserRuleContext first = operators.get(start);
      List<QueryBody> run = new ArrayList<>(List.of(result));
      while (end < operators.size() && isSameOperator(first, operators.get(end))) {
        run.add(operands.get(++end));
      }
      SqlLimits.checkNestingDepth(++depth, getPosition(first));
      SetOperator operator = getEnumValue(SetOperator.class, first.getStart());
      result = new SetOperation(operator, hasAll(first), run, getPosition(first));
    }
    return result;
  }

  private static boolean isSameOperator(ParserRuleContext first, ParserRuleContext second) {
    return first.getStart().getType() == second.getStart().getType()
        && hasAll(first) == hasAll(second);
  }

  static boolean hasAll(ParserRuleContext operator) {
    QuantifierContext quantifier = operator.getRuleContext(QuantifierContext.class, 0);
    return quantifier != null && quantifier.all != null;
  }

  private QueryBody buildPrimary(QueryPrimaryContext primary) {
    if (primary.selectBlock() != null) {
      return buildSelect(primary.selectBlock());
    }
    if (primary.query() != null) {
      return buildQuery(primary.query());
    }
    if (primary.qualifiedName() != null) {
      return selectColumns(primary.qualifiedName(), List.of()).body();
    }
    return new QueryBody.ValueRows(
        primary.valueRow().stream().map(row -> expressions.buildAll(row.expressions())).toList(),
        getPosition(primary));
  }

  private SelectBlock buildSelect(SelectBlockContext select) {
    Map<String, WindowDefinition> windows = new LinkedHashMap<>();
    for (NamedWindowContext window : select.namedWindow()) {
      String name = Tokens.getTruncatedName(window.identifier());
      if (windows.put(name, buildWindow(window.window())) != null) {
        throw new SqlException(
            SqlState.WINDOWING_ERROR,
            "window \"" + name + "\" is already defined",
            getPosition(window));
      }
    }
    return new SelectBlock(
        select.distinct != null && select.distinctOn == null,
        expressions.buildAll(select.distinctOn),
        select.selectItem().stream().map(this::buildSelectItem).toList(),
        select.fromItem().stream().map(this::buildFromItem).toList(),
        expressions.buildOptional(select.where),
        new GroupingSetBuilder(expressions).build(select),
        expressions.buildOptional(select.having),
        windows);
  }

  private SelectItem buildSelectItem(SelectItemContext item) {
    if (item.expression() == null) {
      return new SelectItem(
          new SqlExpression.Star(List.of(), getPosition(item)), null, getPosition(item));
    }
    return new SelectItem(
        expressions.build(item.expression()),
        Tokens.getOptionalName(item.label() == null ? item.identifier() : item.label()),
        getPosition(item.getStop()));
  }

  FromItem buildFromItem(FromItemContext item) {
    FromItem result = buildTable(item.tablePrimary());
    int tableCount = 1;
    for (JoinClauseContext join : item.joinClause()) {
      SqlLimits.checkTableCount(++tableCount, getPosition(join));
      result =
          new FromItem.JoinedTables(
              join.joinType() == null
                  ? JoinType.INNER
                  : getEnumValue(JoinType.class, join.joinType().getStart()),
              result,
              join.fromItem() == null
                  ? buildTable(join.tablePrimary())
                  : buildFromItem(join.fromItem()),
              expressions.buildOptional(join.expression()),
              getNames(join.nameList()),
              join.natural != null,
              getPosition(join));
    }
    return result;
  }

  private FromItem buildTable(TablePrimaryContext table) {
    FromItem item;
    if (table.time != null) {
      item =
          new FromItem.PastTable(
              Tokens.getQualifiedName(table.qualifiedName()),
              getExpressionBuilder().build(table.time));
    } else if (table.qualifiedName() != null) {
      item = new FromItem.NamedTable(Tokens.getQualifiedName(table.qualifiedName()));
    } else if (table.query() != null) {
      item = new FromItem.DerivedTable(buildQuery(table.query()), table.lateral != null);
    } else if (table.functionCall() != null) {
      item =
          new FromItem.TableFunction(
              new CallBuilder(expressions, this).buildPlainCall(table.functionCall()),
              table.ordinality != null);
    } else {
      item = buildFromItem(table.fromItem());
    }
    if (table.sampleClause() != null) {
      item = buildSample(item, table);
    }
    IdentifierContext alias = table.identifier();
    return alias == null
        ? item
        : new FromItem.Aliased(
            item, Tokens.getTruncatedName(alias), getNames(table.nameList()), getPosition(alias));
  }

  private FromItem buildSample(FromItem item, TablePrimaryContext table) {
    SampleClauseContext sample = table.sampleClause();
    if (table.qualifiedName() == null) {
      throw Tokens.createSyntaxError(sample.getStart());
    }
    return new FromItem.SampledTable(
        item,
        Tokens.getName(sample.identifier()),
        expressions.buildAll(sample.expressions()),
        expressions.buildOptional(sample.seed),
        getPosition(sample.identifier()));
  }

  private static <E extends Enum<E>> E getEnumValue(Class<E> type, Token keyword) {
    return Enum.valueOf(type, keyword.getText().toUpperCase(Locale.ROOT));
  }
}
