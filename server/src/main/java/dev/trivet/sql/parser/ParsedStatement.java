package dev.trivet.sql.parser;

import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import java.util.Set;

/** A statement and its part of the source text. */
public record ParsedStatement(Statement statement, String text, int tokenCount) {
  /** Returns about the memory that parsing or planning takes for a text of this size. */
  static long estimateWorkingBytes(long characterCount, long tokenCount) {
    return 8 * characterCount + 256 * tokenCount;
  }

  /** Returns whether the statement's syntax has a password or credentials only in strings. */
  public boolean takesSecrets() {
    return statement instanceof Statement.CreateUser
        || statement instanceof Statement.AlterUser
        || (statement instanceof Statement.Call call
            && Set.of("backup", "restore", "export").contains(call.procedure().name()));
  }

  /**
   * Returns the text without comments, and with a mask in place of each string. A call that takes
   * secrets loses its arguments if one is an expression, since that may be a misquoted secret.
   */
  public String maskStrings() {
    if (takesSecrets()
        && statement instanceof Statement.Call call
        && !call.arguments().stream().allMatch(ParsedStatement::isStringOrParameter)) {
      return "CALL " + call.procedure() + " [redacted]";
    }
    return SqlParser.maskStrings(text);
  }

  private static boolean isStringOrParameter(SqlExpression argument) {
    return argument instanceof SqlExpression.Parameter
        || (argument instanceof SqlExpression.Literal literal
            && literal.kind() == SqlExpression.LiteralKind.STRING);
  }

  public long estimateWorkingBytes() {
    return estimateWorkingBytes(text.length(), tokenCount);
  }

  /** Returns about the memory of the text, and of the tree with its copies of the literals. */
  public long estimateRetainedBytes() {
    return 4L * text.length() + 64L * tokenCount;
  }
}
