package dev.trivet.sql.parser;

import dev.trivet.sql.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;

/**
 * Tells valid PostgreSQL that the grammar lacks from a syntax error, by the tokens at the start of
 * the statement and around the error. It runs only on rejected text, so a wrong match changes only
 * the error.
 */
final class UnsupportedSyntax {
  private static final int CONTEXT_TOKEN_COUNT = 6;

  private static final String OBJECT_KINDS =
      "ACCESS METHOD|AGGREGATE|CAST|COLLATION|CONVERSION|DATABASE|DOMAIN"
          + "|EVENT TRIGGER|EXTENSION|FOREIGN \\w+|FUNCTION|GROUP|LANGUAGE"
          + "|OPERATOR|POLICY|PROCEDURE|PUBLICATION|RECURSIVE VIEW|ROUTINE|RULE"
          + "|SEQUENCE|SERVER|STATISTICS|SUBSCRIPTION|SYSTEM|TABLESPACE|TEXT SEARCH|TRIGGER|TYPE"
          + "|(?:UNIQUE )?INDEX|(?:GLOBAL |LOCAL )?(?:TEMP|TEMPORARY|UNLOGGED) \\w+";

  /** Matches from the first token of a statement. Group 1 is the feature's name. */
  private static final Pattern STATEMENT =
      Pattern.compile(
          "(?:EXPLAIN (?:ANALYZE )?)?(DO|LISTEN|NOTIFY|LOCK"
              + "|COMMENT ON (?!(?:TABLE|VIEW|MATERIALIZED|COLUMN|SCHEMA|DATABASE|ROLE) )\\w+"
              + "|LOAD|CHECKPOINT|CLUSTER|REINDEX|IMPORT|SECURITY LABEL"
              + "|SET CONSTRAINTS|PREPARE TRANSACTION|(?:COMMIT|ROLLBACK) (?:PREPARED|AND CHAIN)"
              + "|SET (?:LOCAL |SESSION )?TIME ZONE INTERVAL"
              + "|(?:FETCH|MOVE) (?:PRIOR|FIRST|LAST|ABSOLUTE|RELATIVE|BACKWARD)"
              + "|ALTER (?:(?:MATERIALIZED )?VIEW|USER|ROLE)|(?:CREATE(?: OR REPLACE)?|ALTER|DROP) (?:"
              + OBJECT_KINDS
              + "))\\b.*");

  /** Matches from the rejected token or one shortly before it. Group 1 is the feature's name. */
  private static final Pattern CLAUSE =
      Pattern.compile(
          "(SEARCH (?:DEPTH|BREADTH) FIRST|CYCLE|RETURNING|OVERLAPS|VARIADIC"
              + "|CURRENT OF|GRANTED BY"
              + "|ON (?:ALL )?(?:SEQUENCE|FUNCTION|PROCEDURE|ROUTINE|TYPE|DOMAIN|LANGUAGE)S?"
              + "|FOR (?:UPDATE|SHARE|NO KEY UPDATE|KEY SHARE)|USING INDEX|EXCLUDE USING"
              + "|ALTER CONSTRAINT|SET (?:STATISTICS|STORAGE|COMPRESSION)"
              + "|DROP (?:IDENTITY|EXPRESSION)|ADD GENERATED|GENERATED|INHERITS|TABLESPACE|OVERRIDING"
              + "|PARTITION (?:OF|BY (?:RANGE|LIST|HASH))|EXCLUDE (?:CURRENT ROW|GROUP|TIES|NO OTHERS)"
              + "|ROWS FROM|(?:FROM|TO) PROGRAM|SCROLL|WITH (?:CASCADED |LOCAL )?CHECK OPTION"
              + "|IS (?:NOT )?(?:NORMALIZED|DOCUMENT)|BIT VARYING|VALID UNTIL|CONNECTION LIMIT)\\b.*",
          Pattern.DOTALL);

  private static final Pattern NEGATIVE_SCALE =
      Pattern.compile("(?:NUMERIC|DECIMAL|DEC) \\( \\d+ , - \\d+");

  private UnsupportedSyntax() {}

  static SqlException diagnose(List<Token> tokens, Token offending) {
    int index = offending.getTokenIndex();
    int start = index;
    while (start > 0 && !tokens.get(start - 1).getText().equals(";")) {
      start--;
    }
    String opening =
        getText(tokens, start)
            .replaceFirst(" (?:GLOBAL |LOCAL )?TEMP(?:ORARY)?(?= TABLE| VIEW)", "");
    Optional<String> feature = match(STATEMENT, opening);
    for (int first = index; first >= Math.max(start, index - 3); first--) {
      String text = getText(tokens, first);
      feature = feature.or(() -> match(CLAUSE, text));
    }
    return feature
        .or(() -> findByToken(opening, offending))
        .or(() -> findByPrecedingTokens(tokens, index))
        .map(name -> SqlException.unsupported(name, Tokens.getPosition(offending)))
        .orElseGet(() -> Tokens.createSyntaxError(offending));
  }

  private static Optional<String> findByPrecedingTokens(List<Token> tokens, int index) {
    if (NEGATIVE_SCALE.matcher(getText(tokens, Math.max(0, index - 4))).matches()) {
      return Optional.of("a negative scale");
    }
    if (getText(tokens, Math.max(0, index - 2)).startsWith("ARRAY [ [")) {
      return Optional.of("a multidimensional array");
    }
    if (getText(tokens, Math.max(0, index - 1)).matches("SET \\( \\w+ =.*")) {
      return Optional.of("a storage parameter list");
    }
    int listStart = index;
    while (listStart > 0 && !tokens.get(listStart).getText().equals("(")) {
      listStart--;
    }
    boolean isUsingAlias =
        listStart > 0
            && getText(tokens, listStart - 1).startsWith("USING (")
            && getText(tokens, index - 1).startsWith(") AS ");
    return isUsingAlias ? Optional.of("an alias of a USING list") : Optional.empty();
  }

  /** Finds the features that a single token identifies, given the kind of statement. */
  private static Optional<String> findByToken(String opening, Token offending) {
    if (offending.getType() == PostgresLexer.UNSUPPORTED_STRING) {
      return Optional.of("a B'', X'' or U&'' constant");
    }
    boolean altersTable = opening.startsWith("ALTER TABLE");
    boolean definesTable = altersTable || opening.matches("CREATE (TABLE|MATERIALIZED VIEW).*");
    boolean hasWith = opening.startsWith("WITH");
    return Optional.ofNullable(
        switch (Tokens.getKeyword(offending)) {
          case "include" -> definesTable ? "a key with INCLUDE" : null;
          case "attach",
              "cluster",
              "detach",
              "disable",
              "enable",
              "inherit",
              "owner",
              "replica",
              "reset",
              "set" ->
              altersTable
                  ? "ALTER TABLE ... " + offending.getText().toUpperCase(Locale.ROOT)
                  : null;
          case "create", "grant" ->
              opening.startsWith("CREATE SCHEMA") ? "a statement inside CREATE SCHEMA" : null;
          case "logged", "unlogged", "without" ->
              altersTable ? "this form of ALTER TABLE ... SET" : null;
          case "with" -> definesTable ? "a storage parameter list" : null;
          case "into" -> hasWith || opening.startsWith("SELECT") ? "SELECT INTO" : null;
          case "insert" -> hasWith ? "WITH in a data-modifying statement" : null;
          case "using" -> opening.startsWith("SELECT") ? "ORDER BY USING" : null;
          case "where" -> opening.startsWith("COPY") ? "COPY with WHERE" : null;
          case ":" -> opening.startsWith("SELECT") ? "an array slice" : null;
          default -> null;
        });
  }

  private static Optional<String> match(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  private static String getText(List<Token> tokens, int first) {
    return tokens.subList(first, Math.min(tokens.size(), first + CONTEXT_TOKEN_COUNT)).stream()
        .map(token -> token.getText().toUpperCase(Locale.ROOT).replace('\n', ' '))
        .collect(Collectors.joining(" "));
  }
}
