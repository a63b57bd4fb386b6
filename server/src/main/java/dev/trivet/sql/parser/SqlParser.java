package dev.trivet.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.ScriptContext;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Parses SQL text. Safe for concurrent use. */
public final class SqlParser {
  private static final int TOKENS_PER_RESERVATION = 1024;

  private SqlParser() {}

  /** Returns the grammar's keywords, reserved or not, in lower case. */
  public static List<String> listKeywords() {
    return IntStream.rangeClosed(0, PostgresLexer.VOCABULARY.getMaxTokenType())
        .mapToObj(PostgresLexer.VOCABULARY::getDisplayName)
        .filter(name -> name.matches("'[a-z_]+'"))
        .map(name -> name.replace("'", ""))
        .sorted()
        .toList();
  }

  /** Returns the statements of {@code text}, which semicolons separate. There may be none. */
  public static List<ParsedStatement> parse(String text) {
    return parse(text, _ -> {});
  }

  /**
   * Like {@link #parse(String)}. {@code reserver} gets the memory that is needed, and may throw.
   */
  public static List<ParsedStatement> parse(String text, LongConsumer reserver) {
    return parseScript(tokenize(text, reserver)).statement().stream()
        .map(
            statement ->
                new ParsedStatement(
                    StatementBuilder.build(statement),
                    Tokens.getSourceText(statement),
                    statement.getStop().getTokenIndex() - statement.getStart().getTokenIndex() + 1))
        .toList();
  }

  /** Parses text that is known to be one query, such as a view's definition. */
  public static Query parseQuery(String text) {
    return parseQuery(text, _ -> {});
  }

  /**
   * Like {@link #parseQuery(String)}, with the reserver of {@link #parse(String, LongConsumer)}.
   */
  public static Query parseQuery(String text, LongConsumer reserver) {
    return ((Statement.Select) parse(text, reserver).getFirst().statement()).query();
  }

  /** Parses text that is known to be one expression. */
  public static SqlExpression parseExpression(String text) {
    QueryBody.SelectBlock block = (QueryBody.SelectBlock) parseQuery("SELECT " + text).body();
    return block.items().getFirst().expression();
  }

  /** Parses the name of a relation that is given as a string. */
  public static QualifiedName parseQualifiedName(String text) {
    CommonTokenStream tokens = tokenize(text, _ -> {});
    try {
      PostgresParser.QualifiedNameContext name =
          createParser(tokens, PredictionMode.LL).wholeName().qualifiedName();
      QualifiedName parsed = Tokens.getQualifiedName(name);
      return new QualifiedName(parsed.schema(), parsed.name(), 0);
    } catch (ParseCancellationException _) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax: \"" + text + "\"", 0);
    }
  }

  /** Returns the tokens of {@code text}, which must parse, with a mask in place of each string. */
  static String maskStrings(String text) {
    StringBuilder masked = new StringBuilder();
    int endIndex = 0;
    for (Token token : new PostgresLexer(CharStreams.fromString(text)).getAllTokens()) {
      if (token.getChannel() == Token.DEFAULT_CHANNEL) {
        masked.append(token.getStartIndex() > endIndex ? " " : "");
        masked.append(
            switch (token.getType()) {
              case PostgresLexer.STRING, PostgresLexer.ESCAPE_STRING, PostgresLexer.DOLLAR_STRING ->
                  "'********'";
              case PostgresLexer.QUOTED_IDENTIFIER ->
                  SecretMarkers.hasCredentialValue(token.getText())
                      ? "\"********\""
                      : token.getText();
              default -> token.getText();
            });
        endIndex = token.getStopIndex() + 1;
      }
    }
    return masked.toString();
  }

  static ScriptContext parseTree(String text) {
    return parseScript(tokenize(text, _ -> {}));
  }

  private static CommonTokenStream tokenize(String text, LongConsumer reserver) {
    if (text.length() > SqlLimits.MAX_STATEMENT_LENGTH) {
      throw createSizeError("characters", SqlLimits.MAX_STATEMENT_LENGTH);
    }
    reserver.accept(ParsedStatement.estimateWorkingBytes(text.length(), 0));
    PostgresLexer lexer = new PostgresLexer(CharStreams.fromString(text));
    lexer.removeErrorListeners();
    CommonTokenStream tokens = new CommonTokenStream(lexer);
    // Prediction looks ahead across parentheses, so their depth is checked before any rule runs.
    int depth = 0;
    for (Token token = tokens.LT(1); token.getType() != Token.EOF; token = tokens.LT(1)) {
      if (token.getTokenIndex() >= SqlLimits.MAX_TOKEN_COUNT) {
        throw createSizeError("tokens", SqlLimits.MAX_TOKEN_COUNT);
      }
      if (token.getTokenIndex() % TOKENS_PER_RESERVATION == TOKENS_PER_RESERVATION - 1) {
        reserver.accept(ParsedStatement.estimateWorkingBytes(text.length(), token.getTokenIndex()));
      }
      depth = Math.max(0, depth + Tokens.getDepthChange(token));
      SqlLimits.checkNestingDepth(depth, Tokens.getPosition(token));
      tokens.consume();
      TimeSlice.checkpoint();
    }
    return tokens;
  }

  /** Tries fast SLL prediction first. Full LL then accepts the text or locates its error. */
  private static ScriptContext parseScript(CommonTokenStream tokens) {
    try {
      return createParser(tokens, PredictionMode.SLL).script();
    } catch (ParseCancellationException _) {
      try {
        return createParser(tokens, PredictionMode.LL).script();
      } catch (ParseCancellationException error) {
        Token offending =
            ((RecognitionException) requireNonNull(error.getCause())).getOffendingToken();
        throw UnsupportedSyntax.diagnose(tokens.getTokens(), offending);
      }
    }
  }

  private static PostgresParser createParser(CommonTokenStream tokens, PredictionMode mode) {
    tokens.seek(0);
    PostgresParser parser = new BoundedParser(tokens);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(mode);
    return parser;
  }

  private static SqlException createSizeError(String unit, int limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "statement exceeds the limit of %d %s; use COPY to load many rows".formatted(limit, unit),
        0);
  }
}
