package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.TableElementBuilder.createSyntaxError;
import static dev.trivet.sql.parser.Tokens.getNames;
import static dev.trivet.sql.parser.Tokens.getPosition;
import static dev.trivet.sql.parser.Tokens.getQualifiedName;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Constraint.Enforcement;
import dev.trivet.catalog.Constraint.Kind;
import dev.trivet.catalog.Constraint.Timing;
import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.ConstraintDefinition;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.parser.PostgresParser.CheckContext;
import dev.trivet.sql.parser.PostgresParser.ColumnNameContext;
import dev.trivet.sql.parser.PostgresParser.ConstraintOptionContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionContext;
import dev.trivet.sql.parser.PostgresParser.IdentifierContext;
import dev.trivet.sql.parser.PostgresParser.KeyTriggerContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.ReferenceContext;
import dev.trivet.sql.parser.PostgresParser.TableConstraintContext;
import dev.trivet.sql.parser.PostgresParser.UniqueKeyContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;

/** Converts the constraints of columns and tables. */
final class ConstraintBuilder {
  private ConstraintBuilder() {}

  static ConstraintDefinition buildTableConstraint(TableConstraintContext constraint) {
    return buildConstraint(constraint, getNames(constraint.nameList()));
  }

  /** {@code keyColumnNames} do not apply to a CHECK. */
  static ConstraintDefinition buildConstraint(
      ParserRuleContext constraint, List<String> keyColumnNames) {
    UniqueKeyContext key = constraint.getRuleContext(UniqueKeyContext.class, 0);
    CheckContext check = constraint.getRuleContext(CheckContext.class, 0);
    ReferenceContext reference = constraint.getRuleContext(ReferenceContext.class, 0);
    Kind kind = check == null ? Kind.FOREIGN_KEY : Kind.CHECK;
    if (key != null) {
      kind = key.isPrimary == null ? Kind.UNIQUE : Kind.PRIMARY_KEY;
    }
    List<String> options =
        constraint.getRuleContexts(ConstraintOptionContext.class).stream()
            .map(Tokens::getKeywords)
            .toList();
    List<ColumnNameContext> columns =
        check == null ? List.of() : TableElementBuilder.findNodes(check, ColumnNameContext.class);
    return new ConstraintDefinition(
        Tokens.getOptionalName(constraint.getRuleContext(IdentifierContext.class, 0)),
        kind,
        check == null
            ? keyColumnNames
            : columns.stream().map(column -> Tokens.getNameParts(column).getLast()).toList(),
        buildTiming(kind, options, constraint),
        reference == null ? null : buildTarget(reference),
        check == null ? null : buildCheck(check.expression(), columns),
        key != null && key.not != null,
        buildEnforcement(kind, options, constraint));
  }

  private static ConstraintDefinition.Check buildCheck(
      ExpressionContext condition, List<ColumnNameContext> columns) {
    TableElementBuilder.refuseNode(condition, QueryContext.class, "subquery in check constraint");
    SqlExpression _ = new QueryBuilder().getExpressionBuilder().build(condition);
    CharStream text = condition.getStart().getInputStream();
    List<String> textParts = new ArrayList<>();
    int startIndex = condition.getStart().getStartIndex();
    for (ColumnNameContext column : columns) {
      textParts.add(text.getText(Interval.of(startIndex, column.getStart().getStartIndex() - 1)));
      startIndex = column.getStop().getStopIndex() + 1;
    }
    textParts.add(text.getText(Interval.of(startIndex, condition.getStop().getStopIndex())));
    // A quoted name needs no space beside a keyword, but the name that replaces it may.
    for (int index = 0; index < columns.size(); index++) {
      textParts.set(index, textParts.get(index).replaceFirst("(?<=\\w)\\z", " "));
      textParts.set(index + 1, textParts.get(index + 1).replaceFirst("^(?=\\w)", " "));
    }
    return new ConstraintDefinition.Check(
        Tokens.getSourceText(condition), List.copyOf(textParts), null);
  }

  private static ConstraintDefinition.Target buildTarget(ReferenceContext reference) {
    return new ConstraintDefinition.Target(
        getQualifiedName(reference.qualifiedName()),
        getNames(reference.nameList()),
        new Constraint.Rules(
            reference.full != null, buildAction(reference, false), buildAction(reference, true)));
  }

  private static Timing buildTiming(Kind kind, List<String> options, ParserRuleContext constraint) {
    boolean isDeferred = options.contains("initially deferred");
    boolean isDeferrable = isDeferred || options.contains("deferrable");
    if ((isDeferrable && options.contains("not deferrable"))
        || (isDeferred && options.contains("initially immediate"))) {
      throw createSyntaxError("conflicting constraint properties", constraint);
    }
    if (isDeferrable && kind == Kind.CHECK) {
      throw createOptionError(kind, "DEFERRABLE", constraint);
    }
    if (isDeferred) {
      return Timing.INITIALLY_DEFERRED;
    }
    return isDeferrable ? Timing.DEFERRABLE : Timing.NOT_DEFERRABLE;
  }

  private static Enforcement buildEnforcement(
      Kind kind, List<String> options, ParserRuleContext constraint) {
    if (options.contains("enforced") && options.contains("not enforced")) {
      throw createSyntaxError("conflicting constraint properties", constraint);
    }
    if (kind == Kind.FOREIGN_KEY && options.contains("enforced")) {
      throw createOptionError(kind, "ENFORCED", constraint);
    }
    if (kind == Kind.FOREIGN_KEY || options.contains("not enforced")) {
      return Enforcement.NOT_ENFORCED;
    }
    if (options.contains("not valid") && kind != Kind.CHECK) {
      throw createOptionError(kind, "NOT VALID", constraint);
    }
    return options.contains("not valid") ? Enforcement.NOT_VALID : Enforcement.ENFORCED;
  }

  private static Constraint.Action buildAction(ReferenceContext reference, boolean isDeletion) {
    List<KeyTriggerContext> triggers =
        reference.keyTrigger().stream()
            .filter(trigger -> (trigger.delete != null) == isDeletion)
            .toList();
    if (triggers.size() > 1) {
      throw Tokens.createSyntaxError(triggers.get(1).getStart());
    }
    return triggers.isEmpty()
        ? Constraint.Action.NO_ACTION
        : Constraint.Action.valueOf(
            Tokens.getKeywords(triggers.getFirst().keyAction())
                .toUpperCase(Locale.ROOT)
                .replace(' ', '_'));
  }

  private static SqlException createOptionError(
      Kind kind, String option, ParserRuleContext constraint) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s constraints cannot be marked %s".formatted(kind.formatKeyword(), option),
        getPosition(constraint));
  }
}
