package dev.trivet.sql.parser;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.parser.PostgresParser.NameListContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Reads names, numbers and positions from the parse tree. */
final class Tokens {
  private Tokens() {}

  static int getPosition(Token token) {
    return token.getStartIndex() + 1;
  }

  static int getPosition(ParserRuleContext context) {
    return getPosition(context.getStart());
  }

  static String getSourceText(ParserRuleContext context) {
    Token start = context.getStart();
    return start
        .getInputStream()
        .getText(Interval.of(start.getStartIndex(), context.getStop().getStopIndex()));
  }

  /** Returns 1 for an opening bracket, -1 for a closing one, and otherwise 0. */
  static int getDepthChange(Token token) {
    return switch (PostgresLexer.VOCABULARY.getLiteralName(token.getType())) {
      case "'('", "'['" -> 1;
      case "')'", "']'" -> -1;
      case null, default -> 0;
    };
  }

  static String getKeyword(Token token) {
    return token.getText().toLowerCase(Locale.ROOT);
  }

  /** Returns the children of {@code context}, which are all keywords, separated by spaces. */
  static String getKeywords(ParserRuleContext context) {
    return context.children.stream()
        .map(child -> child.getText().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(" "));
  }

  static String getName(ParserRuleContext identifier) {
    return Identifiers.parseName(identifier.getStart().getText());
  }

  /** For a name that the catalog does not store. The binder truncates the others. */
  static String getTruncatedName(ParserRuleContext identifier) {
    return Identifiers.truncateName(getName(identifier));
  }

  static @Nullable String getOptionalName(@Nullable ParserRuleContext identifier) {
    return identifier == null ? null : getTruncatedName(identifier);
  }

  static List<String> getNames(@Nullable NameListContext list) {
    return list == null ? List.of() : getNames(list.identifier());
  }

  static List<String> getNames(List<? extends ParserRuleContext> identifiers) {
    return identifiers.stream().map(Tokens::getName).toList();
  }

  /** Returns the parts of a dotted name. */
  static List<String> getNameParts(ParserRuleContext name) {
    return getNames(name.getRuleContexts(ParserRuleContext.class));
  }

  static QualifiedName getQualifiedName(QualifiedNameContext name) {
    return createQualifiedName(getNameParts(name), name);
  }

  /** A cluster has one database, so a three-part name's first part says nothing. */
  static QualifiedName createQualifiedName(List<String> parts, QualifiedNameContext name) {
    if (parts.size() > 3 || (parts.size() == 3 && !parts.getFirst().equals("trivet"))) {
      throw SqlException.unsupported(
          "cross-database reference " + String.join(".", parts), getPosition(name));
    }
    String schema =
        parts.size() == 1 ? null : Identifiers.truncateName(parts.get(parts.size() - 2));
    return new QualifiedName(schema, parts.getLast(), getPosition(name));
  }

  static int getInteger(TerminalNode number) {
    try {
      return Integer.parseInt(number.getText());
    } catch (NumberFormatException _) {
      throw createSyntaxError(number.getSymbol());
    }
  }

  static SqlException createSyntaxError(Token token) {
    String text = token.getText();
    String message =
        switch (token.getType()) {
          case Token.EOF -> "syntax error at end of input";
          case PostgresLexer.MALFORMED_NUMBER ->
              "trailing junk after numeric literal at or near \"" + text + "\"";
          default ->
              switch (text) {
                case "'" -> "unterminated quoted string";
                case "\"" -> "unterminated or empty quoted identifier";
                default -> "syntax error at or near \"" + text + "\"";
              };
        };
    return new SqlException(SqlState.SYNTAX_ERROR, message, getPosition(token));
  }
}
