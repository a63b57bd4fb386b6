package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getQualifiedName;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.MergeClause;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.AlterTableContext;
import dev.trivet.sql.parser.PostgresParser.AssignmentContext;
import dev.trivet.sql.parser.PostgresParser.MergeClauseContext;
import dev.trivet.sql.parser.PostgresParser.MergeInsertContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.RowChangeContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts INSERT, DELETE, UPDATE, MERGE and ALTER TABLE. */
final class ChangeStatementBuilder {
  private ChangeStatementBuilder() {}

  static Statement buildInsert(PostgresParser.InsertContext insert) {
    QualifiedName table = getQualifiedName(insert.qualifiedName());
    List<String> columnNames = Tokens.getNames(insert.nameList());
    Query rows =
        insert.query() == null
            ? createDefaultRow(Tokens.getPosition(insert))
            : StatementBuilder.buildQuery(insert.query());
    PostgresParser.OnConflictContext clause = insert.onConflict();
    if (clause == null || clause.assignment().isEmpty()) {
      return new Statement.Insert(
          table, columnNames, rows, clause == null ? null : buildConflictTarget(clause));
    }
    Statement.ConflictTarget target = buildConflictTarget(clause);
    if (target.isUnspecified()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name",
          Tokens.getPosition(clause));
    }
    ExpressionBuilder expressions = new QueryBuilder().getExpressionBuilder();
    return new Statement.Upsert(
        new Statement.Insert(table, columnNames, rows, null),
        Tokens.getOptionalName(insert.alias),
        target,
        new MergeClause(
            true,
            expressions.buildOptional(clause.where),
            new MergeClause.Update(buildSetClause(clause.assignment(), expressions))));
  }

  static Statement buildRowChange(QueryContext query) {
    RowChangeContext change = query.rowChange();
    QueryBuilder queries = new QueryBuilder();
    ExpressionBuilder expressions = queries.getExpressionBuilder();
    if (change.on != null) {
      return new Statement.Merge(
          queries.buildCommonTables(query),
          getQualifiedName(change.changedTable().qualifiedName()),
          Tokens.getOptionalName(change.changedTable().identifier()),
          queries.buildFromItem(change.fromItem(0)),
          expressions.build(change.on),
          buildMergeClauses(change.mergeClause(), expressions));
    }
    return new Statement.ChangeRows(
        queries.buildCommonTables(query),
        getQualifiedName(change.changedTable().qualifiedName()),
        Tokens.getOptionalName(change.changedTable().identifier()),
        buildSetClause(change.assignment(), expressions),
        change.fromItem().stream().map(queries::buildFromItem).toList(),
        expressions.buildOptional(change.where));
  }

  static Statement buildAlterTable(AlterTableContext alter) {
    ObjectKind kind = AccessStatementBuilder.parseKind(alter, null);
    if (alter.renaming() != null && alter.renaming().oldName == null) {
      return new Statement.RenameRelation(
          kind,
          getQualifiedName(alter.qualifiedName()),
          alter.ifExists() != null,
          null,
          Tokens.getTruncatedName(alter.renaming().newName));
    }
    return new Statement.AlterTable(
        kind,
        getQualifiedName(alter.qualifiedName()),
        alter.ifExists() != null,
        alter.renaming() == null
            ? alter.alteration().stream().map(TableElementBuilder::buildAlteration).toList()
            : List.of(TableElementBuilder.buildRenaming(alter.renaming())));
  }

  /**
   * DEFAULT VALUES is VALUES (DEFAULT), after which the omitted columns take their defaults too.
   */
  private static Query createDefaultRow(int position) {
    return Query.of(
        new QueryBody.ValueRows(
            List.of(List.of(new SqlExpression.DefaultValue(position))), position));
  }

  private static Statement.ConflictTarget buildConflictTarget(
      PostgresParser.OnConflictContext clause) {
    if (clause.indexCondition != null
        || clause.indexItem().stream().anyMatch(item -> !item.getStart().equals(item.getStop()))) {
      throw SqlException.unsupported(
          "an ON CONFLICT target other than a list of columns or a constraint",
          Tokens.getPosition(clause));
    }
    return new Statement.ConflictTarget(
        Tokens.getNames(clause.indexItem()), Tokens.getOptionalName(clause.identifier()));
  }

  private static List<MergeClause> buildMergeClauses(
      List<MergeClauseContext> contexts, ExpressionBuilder expressions) {
    List<MergeClause> clauses = new ArrayList<>();
    Set<Boolean> endedKinds = new HashSet<>();
    for (MergeClauseContext clause : contexts) {
      TimeSlice.checkpoint();
      boolean isMatched = clause.matched != null;
      if (endedKinds.contains(isMatched)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause",
            Tokens.getPosition(clause));
      }
      if (clause.condition == null) {
        endedKinds.add(isMatched);
      }
      clauses.add(
          new MergeClause(
              isMatched,
              expressions.buildOptional(clause.condition),
              buildMergeAction(clause, expressions)));
    }
    return List.copyOf(clauses);
  }

  private static MergeClause.Action buildMergeAction(
      MergeClauseContext clause, ExpressionBuilder expressions) {
    MergeInsertContext insert = clause.mergeInsert();
    if (insert != null) {
      return new MergeClause.Insert(
          insert.nameList() == null ? List.of() : Tokens.getNames(insert.nameList()),
          insert.expression().stream().map(expressions::build).toList());
    }
    if (!clause.assignment().isEmpty()) {
      return new MergeClause.Update(buildSetClause(clause.assignment(), expressions));
    }
    return clause.delete == null ? new MergeClause.DoNothing() : new MergeClause.Delete();
  }

  private static List<Statement.Assignment> buildSetClause(
      List<AssignmentContext> assignments, ExpressionBuilder expressions) {
    return assignments.stream()
        .flatMap(assignment -> buildAssignments(assignment, expressions))
        .toList();
  }

  private static Stream<Statement.Assignment> buildAssignments(
      AssignmentContext assignment, ExpressionBuilder expressions) {
    SqlExpression value = expressions.build(assignment.expression());
    if (assignment.nameList() == null) {
      return Stream.of(new Statement.Assignment(getName(assignment.identifier()), value));
    }
    if (!(value instanceof SqlExpression.Row row)) {
      throw SqlException.unsupported(
          "a source other than a row of values for a column list of SET", value.position());
    }
    List<String> names = Tokens.getNames(assignment.nameList());
    if (names.size() != row.fields().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "number of columns does not match number of values",
          value.position());
    }
    return IntStream.range(0, names.size())
        .mapToObj(index -> new Statement.Assignment(names.get(index), row.fields().get(index)));
  }
}
