package dev.trivet.sql.parser;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.Lexer;

/** Consumes the two tokens that no regular expression describes, after their opening delimiter. */
final class LexerActions {
  private LexerActions() {}

  static void consumeDollarString(Lexer lexer) {
    int[] delimiter = lexer.getText().codePoints().toArray();
    while (!skipIfNext(lexer.getInputStream(), delimiter)) {
      consumeCharacter(lexer, "dollar-quoted string");
    }
  }

  /** Block comments nest. */
  static void consumeBlockComment(Lexer lexer) {
    int depth = 1;
    while (depth > 0) {
      if (skipIfNext(lexer.getInputStream(), '/', '*')) {
        depth++;
      } else if (skipIfNext(lexer.getInputStream(), '*', '/')) {
        depth--;
      } else {
        consumeCharacter(lexer, "/* comment");
      }
    }
  }

  private static boolean skipIfNext(CharStream input, int... codePoints) {
    for (int index = 0; index < codePoints.length; index++) {
      if (input.LA(index + 1) != codePoints[index]) {
        return false;
      }
    }
    input.seek(input.index() + codePoints.length);
    return true;
  }

  private static void consumeCharacter(Lexer lexer, String tokenName) {
    if (lexer.getInputStream().LA(1) == CharStream.EOF) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "unterminated " + tokenName, lexer._tokenStartCharIndex + 1);
    }
    lexer.getInputStream().consume();
  }
}
