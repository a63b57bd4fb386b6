package dev.trivet.sql.parser;

import dev.trivet.catalog.Schema;
import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the statements about schemas, and the clauses of temporary relations. */
final class SchemaStatementBuilder {
  private SchemaStatementBuilder() {}

  static Statement buildCreation(PostgresParser.CreateSchemaContext create) {
    return new Statement.CreateSchema(
        Tokens.getOptionalName(create.identifier()),
        create.ifNotExists() != null,
        create.roleName() == null
            ? new RoleName.CurrentUser()
            : AccessStatementBuilder.buildRoleName(create.roleName()));
  }

  static Statement buildRename(PostgresParser.RenameSchemaContext rename) {
    return new Statement.RenameSchema(
        Tokens.getTruncatedName(rename.oldName), Tokens.getTruncatedName(rename.newName));
  }

  static Statement buildDrop(PostgresParser.DropSchemaContext drop) {
    return new Statement.DropSchemas(
        drop.identifier().stream().map(Tokens::getTruncatedName).distinct().toList(),
        drop.ifExists() != null,
        drop.cascade != null);
  }

  static Statement buildMove(PostgresParser.MoveRelationContext move) {
    return new Statement.RenameRelation(
        AccessStatementBuilder.parseKind(move, move.kind),
        Tokens.getQualifiedName(move.qualifiedName()),
        move.ifExists() != null,
        Tokens.getTruncatedName(move.identifier()),
        null);
  }

  /**
   * Returns the name of the relation that {@code create} defines, in {@code pg_temp} for TEMPORARY.
   */
  static QualifiedName buildNewName(ParserRuleContext create) {
    QualifiedName name =
        Tokens.getQualifiedName(
            create.getRuleContext(PostgresParser.QualifiedNameContext.class, 0));
    if (create.getRuleContext(PostgresParser.TemporaryContext.class, 0) == null) {
      return name;
    }
    String schema = Objects.requireNonNullElse(name.schema(), Schema.TEMPORARY_ALIAS);
    if (!schema.startsWith(Schema.TEMPORARY_ALIAS)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create a temporary relation in permanent schema \"" + schema + "\"",
          name.position());
    }
    return name.withSchema(schema);
  }

  static Statement.CommitAction buildCommitAction(PostgresParser.@Nullable OnCommitContext clause) {
    if (clause == null) {
      return Statement.CommitAction.UNSPECIFIED;
    }
    if (clause.drop != null) {
      return Statement.CommitAction.DROP;
    }
    return clause.delete == null
        ? Statement.CommitAction.PRESERVE_ROWS
        : Statement.CommitAction.DELETE_ROWS;
  }
}
