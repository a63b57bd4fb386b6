package dev.trivet.sql.parser;

import dev.trivet.columnar.SqlState;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.parser.PostgresParser.CommonTableContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionContext;
import dev.trivet.sql.parser.PostgresParser.FromItemContext;
import dev.trivet.sql.parser.PostgresParser.FunctionContext;
import dev.trivet.sql.parser.PostgresParser.JoinClauseContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.QueryPrimaryContext;
import dev.trivet.sql.parser.PostgresParser.QueryTermContext;
import dev.trivet.sql.parser.PostgresParser.SetOperatorContext;
import dev.trivet.sql.parser.PostgresParser.WithClauseContext;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * Finds which entries of a WITH RECURSIVE clause read which, and applies PostgreSQL's restrictions.
 */
final class RecursiveClause {
  private final WithClauseContext clause;

  RecursiveClause(WithClauseContext clause) {
    this.clause = clause;
    SqlLimits.checkTableCount(clause.commonTable().size(), Tokens.getPosition(clause));
  }

  /** Returns the entries so that each follows the others that it reads. */
  List<CommonTableContext> sortTables() {
    Set<CommonTableContext> sorted = new LinkedHashSet<>();
    clause.commonTable().forEach(table -> addTable(table, new HashSet<>(), sorted));
    return List.copyOf(sorted);
  }

  /** Returns whether {@code table} reads itself, and throws if it does so in an invalid way. */
  boolean checkRecursion(CommonTableContext table) {
    List<QualifiedNameContext> references =
        streamTableNames(table).filter(name -> table.equals(findDefinition(name))).toList();
    if (references.isEmpty()) {
      return false;
    }
    String name = Tokens.getTruncatedName(table.identifier());
    QueryContext union = removeParentheses(table.query());
    if (union.setOperator().isEmpty() || isExcept(union.setOperator().getLast())) {
      throw createError(
          "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term"
              .formatted(name),
          table);
    }
    for (QualifiedNameContext reference : references) {
      String violation = findViolation(reference, union.queryTerm().getLast());
      if (violation != null || !reference.equals(references.getFirst())) {
        throw createError(
            "recursive reference to query \"%s\" must not appear %s"
                .formatted(name, violation == null ? "more than once" : "within " + violation),
            reference);
      }
    }
    checkAggregates(references.getFirst());
    return true;
  }

  private void addTable(
      CommonTableContext table, Set<CommonTableContext> visited, Set<CommonTableContext> sorted) {
    if (sorted.contains(table)) {
      return;
    }
    if (!visited.add(table)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "mutual recursion between WITH items is not implemented",
          Tokens.getPosition(table));
    }
    for (QualifiedNameContext name : streamTableNames(table).toList()) {
      CommonTableContext input = findDefinition(name);
      if (input != null && !input.equals(table) && clause.equals(input.getParent())) {
        addTable(input, visited, sorted);
      }
    }
    sorted.add(table);
  }

  private static Stream<QualifiedNameContext> streamTableNames(CommonTableContext table) {
    return Trees.findAllRuleNodes(table, PostgresParser.RULE_qualifiedName).stream()
        .map(QualifiedNameContext.class::cast)
        .filter(name -> name.label().isEmpty());
  }

  /** Returns the entry of the innermost WITH clause that defines {@code reference} visibly. */
  private static @Nullable CommonTableContext findDefinition(QualifiedNameContext reference) {
    TimeSlice.checkpoint();
    String name = Tokens.getTruncatedName(reference.identifier());
    for (ParserRuleContext node = reference; node != null; node = node.getParent()) {
      if (node instanceof QueryContext query && query.withClause() != null) {
        for (CommonTableContext table : query.withClause().commonTable()) {
          if (Tokens.getTruncatedName(table.identifier()).equals(name)
              && (query.withClause().recursive != null || isBefore(table, reference))) {
            return table;
          }
        }
      }
    }
    return null;
  }

  private static QueryContext removeParentheses(QueryContext query) {
    boolean hasOneOperand =
        query.queryTerm().size() == 1 && query.queryTerm(0).queryPrimary().size() == 1;
    QueryContext inner = hasOneOperand ? query.queryTerm(0).queryPrimary(0).query() : null;
    return inner == null ? query : removeParentheses(inner);
  }

  /** Returns the construct around {@code reference} that cannot work on one iteration's rows. */
  private static @Nullable String findViolation(
      QualifiedNameContext reference, QueryTermContext recursiveTerm) {
    if (isBefore(reference, ((QueryContext) recursiveTerm.getParent()).queryTerm(0))) {
      return "a subquery";
    }
    if (isBefore(reference, recursiveTerm)) {
      return "its non-recursive term";
    }
    for (ParserRuleContext node = reference;
        !node.equals(recursiveTerm.getParent());
        node = node.getParent()) {
      String violation =
          switch (node) {
            case ExpressionContext _ -> "a subquery";
            case FromItemContext item
                when item.joinClause().stream().anyMatch(join -> isNullExtended(reference, join)) ->
                "an outer join";
            case QueryTermContext term
                when term.intersectOperator().stream()
                    .anyMatch(operator -> QueryBuilder.hasAll(operator)) ->
                "INTERSECT";
            case QueryContext query when isSubtracted(reference, query) -> "EXCEPT";
            default -> null;
          };
      if (violation != null) {
        return violation;
      }
    }
    return null;
  }

  private static boolean isNullExtended(QualifiedNameContext reference, JoinClauseContext join) {
    if (join.joinType() == null || isBefore(join, reference)) {
      return false;
    }
    String type = Tokens.getKeyword(join.joinType().getStart());
    return type.equals("full") || type.equals(isBefore(reference, join) ? "right" : "left");
  }

  /** Returns whether it is in the right operand of an EXCEPT, or in either one of an EXCEPT ALL. */
  private static boolean isSubtracted(QualifiedNameContext reference, QueryContext query) {
    List<SetOperatorContext> operators = query.setOperator();
    List<QueryTermContext> terms = query.queryTerm();
    return IntStream.range(0, operators.size())
        .filter(index -> !isBefore(terms.get(index + 1), reference))
        .mapToObj(operators::get)
        .anyMatch(
            operator ->
                isExcept(operator)
                    && (isBefore(operator, reference) || QueryBuilder.hasAll(operator)));
  }

  private static void checkAggregates(QualifiedNameContext reference) {
    ParserRuleContext block = findBlock(reference);
    for (ParseTree call : Trees.findAllRuleNodes(block, PostgresParser.RULE_functionCall)) {
      if (call.getParent() instanceof FunctionContext function
          && isAggregate(function)
          && findBlock(function).equals(block)) {
        throw createError(
            "aggregate functions are not allowed in a recursive query's recursive term", function);
      }
    }
  }

  private static boolean isAggregate(FunctionContext function) {
    PostgresParser.FunctionCallContext call = function.functionCall();
    boolean hasWindow = function.window() != null || function.identifier() != null;
    return !hasWindow
        && AggregateFunctions.isAggregate(
            Tokens.getName(call.label() == null ? call.functionName() : call.label()));
  }

  private static ParserRuleContext findBlock(ParserRuleContext node) {
    return node instanceof QueryPrimaryContext ? node : findBlock(node.getParent());
  }

  private static boolean isExcept(SetOperatorContext operator) {
    return Tokens.getKeyword(operator.getStart()).equals("except");
  }

  private static boolean isBefore(ParserRuleContext first, ParserRuleContext second) {
    return first.getStop().getTokenIndex() < second.getStart().getTokenIndex();
  }

  private static SqlException createError(String message, ParserRuleContext location) {
    return new SqlException(SqlState.INVALID_RECURSION, message, Tokens.getPosition(location));
  }
}
