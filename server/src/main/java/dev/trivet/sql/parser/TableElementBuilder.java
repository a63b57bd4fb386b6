package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getNames;
import static dev.trivet.sql.parser.Tokens.getPosition;
import static dev.trivet.sql.parser.Tokens.getQualifiedName;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.AddColumnContext;
import dev.trivet.sql.parser.PostgresParser.AddConstraintContext;
import dev.trivet.sql.parser.PostgresParser.AlterationContext;
import dev.trivet.sql.parser.PostgresParser.ColumnDefinitionContext;
import dev.trivet.sql.parser.PostgresParser.ColumnNameContext;
import dev.trivet.sql.parser.PostgresParser.ColumnOptionContext;
import dev.trivet.sql.parser.PostgresParser.DistributionContext;
import dev.trivet.sql.parser.PostgresParser.DropElementContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionContext;
import dev.trivet.sql.parser.PostgresParser.LikeOptionContext;
import dev.trivet.sql.parser.PostgresParser.PlacementContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.RenamingContext;
import dev.trivet.sql.parser.PostgresParser.SetDefaultContext;
import dev.trivet.sql.parser.PostgresParser.SetDistributionContext;
import dev.trivet.sql.parser.PostgresParser.SetNotNullContext;
import dev.trivet.sql.parser.PostgresParser.SetTypeContext;
import dev.trivet.sql.parser.PostgresParser.TableElementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the elements of CREATE TABLE and the actions of ALTER TABLE. */
final class TableElementBuilder {
  private TableElementBuilder() {}

  static Statement.TableElement buildElement(TableElementContext element) {
    if (element.columnDefinition() != null) {
      return buildColumn(element.columnDefinition());
    }
    return element.tableConstraint() != null
        ? ConstraintBuilder.buildTableConstraint(element.tableConstraint())
        : new Statement.LikeTable(
            getQualifiedName(element.qualifiedName()),
            isIncluded("defaults", element.likeOption()),
            isIncluded("indexes", element.likeOption()),
            isIncluded("constraints", element.likeOption()));
  }

  static Alteration buildAlteration(AlterationContext alteration) {
    return switch (alteration) {
      case AddColumnContext add ->
          new Alteration.AddColumn(buildColumn(add.columnDefinition()), add.ifNotExists() != null);
      case DropElementContext drop when drop.constraint != null ->
          new Alteration.DropConstraint(
              Tokens.getTruncatedName(drop.identifier()),
              drop.ifExists() != null,
              drop.cascade != null);
      case DropElementContext drop ->
          new Alteration.DropColumn(
              getName(drop.identifier()), drop.ifExists() != null, drop.cascade != null);
      case AddConstraintContext add ->
          new Alteration.AddConstraint(
              ConstraintBuilder.buildTableConstraint(add.tableConstraint()));
      case PostgresParser.SetEnforcedContext set ->
          new Alteration.SetEnforced(Tokens.getTruncatedName(set.identifier()), set.not == null);
      case SetDefaultContext set ->
          new Alteration.SetDefault(
              getName(set.identifier()),
              set.expression() == null ? null : getDefaultText(set.expression()));
      case SetNotNullContext set ->
          new Alteration.SetNotNull(getName(set.identifier()), set.set != null);
      case SetTypeContext set -> buildSetType(set);
      default ->
          new Alteration.SetDistribution(
              buildPlacement(((SetDistributionContext) alteration).distribution(), null));
    };
  }

  static Alteration buildRenaming(RenamingContext renaming) {
    String newName = Tokens.getTruncatedName(renaming.newName);
    return renaming.constraint == null
        ? new Alteration.RenameColumn(getName(renaming.oldName), newName)
        : new Alteration.RenameConstraint(Tokens.getTruncatedName(renaming.oldName), newName);
  }

  static Statement.Placement buildPlacement(PlacementContext placement) {
    return buildPlacement(placement.distribution(), Tokens.getOptionalName(placement.sortColumn));
  }

  private static Statement.Placement buildPlacement(
      @Nullable DistributionContext distribution, @Nullable String sortColumn) {
    Statement.DistributionKind kind = Statement.DistributionKind.HASH;
    if (distribution != null && distribution.nameList() == null) {
      kind =
          distribution.random == null
              ? Statement.DistributionKind.REPLICATED
              : Statement.DistributionKind.RANDOM;
    }
    return new Statement.Placement(
        kind, distribution == null ? List.of() : getNames(distribution.nameList()), sortColumn);
  }

  private static Alteration buildSetType(SetTypeContext set) {
    Optional.ofNullable(set.collation()).ifPresent(Collations::parseCollation);
    if (set.expression() != null) {
      refuseNode(set.expression(), QueryContext.class, "subquery in transform expression");
    }
    return new Alteration.SetType(
        getName(set.identifier()),
        TypeBuilder.build(set.typeName()),
        new QueryBuilder().getExpressionBuilder().buildOptional(set.expression()));
  }

  private static Statement.ColumnDefinition buildColumn(ColumnDefinitionContext column) {
    column.collation().forEach(Collations::parseCollation);
    String name = getName(column.identifier(0));
    Boolean notNull = null;
    String defaultSql = null;
    for (ColumnOptionContext option : column.columnOption()) {
      if (option.expression() != null) {
        if (defaultSql != null) {
          throw createSyntaxError(
              "multiple default values specified for column \"" + name + "\"", option);
        }
        defaultSql = getDefaultText(option.expression());
      } else {
        if (notNull != null && notNull != (option.not != null)) {
          throw createSyntaxError(
              "conflicting NULL/NOT NULL declarations for column \"" + name + "\"", option);
        }
        notNull = option.not != null;
      }
    }
    return new Statement.ColumnDefinition(
        name,
        TypeBuilder.build(column.typeName()),
        Boolean.TRUE.equals(notNull),
        defaultSql,
        column.columnConstraint().stream()
            .map(constraint -> ConstraintBuilder.buildConstraint(constraint, List.of(name)))
            .toList());
  }

  private static String getDefaultText(ExpressionContext expression) {
    refuseNode(expression, QueryContext.class, "subquery in DEFAULT expression");
    refuseNode(expression, ColumnNameContext.class, "column reference in DEFAULT expression");
    SqlExpression _ = new QueryBuilder().getExpressionBuilder().build(expression);
    return Tokens.getSourceText(expression);
  }

  static void refuseNode(
      ParserRuleContext root, Class<? extends ParserRuleContext> type, String description) {
    List<? extends ParserRuleContext> nodes = findNodes(root, type);
    if (!nodes.isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use " + description,
          getPosition(nodes.getFirst()));
    }
  }

  /** Returns the nodes of {@code type} in their written order. */
  static <T extends ParserRuleContext> List<T> findNodes(ParserRuleContext root, Class<T> type) {
    List<T> nodes = new ArrayList<>();
    // A chain of operators can be deeper than the stack.
    List<ParserRuleContext> pending = new ArrayList<>(List.of(root));
    while (!pending.isEmpty()) {
      ParserRuleContext node = pending.removeLast();
      if (type.isInstance(node)) {
        nodes.add(type.cast(node));
      }
      pending.addAll(node.getRuleContexts(ParserRuleContext.class).reversed());
    }
    return nodes;
  }

  /** The last option that names {@code property} or ALL decides. */
  private static boolean isIncluded(String property, List<LikeOptionContext> options) {
    return options.reversed().stream()
        .filter(option -> List.of(property, "all").contains(getName(option.label())))
        .findFirst()
        .filter(option -> option.including != null)
        .isPresent();
  }

  static SqlException createSyntaxError(String message, ParserRuleContext context) {
    return new SqlException(SqlState.SYNTAX_ERROR, message, getPosition(context));
  }
}
