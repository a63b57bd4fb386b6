package dev.trivet.sql.parser;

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

  /** Returns the text without comments, and with a mask in place of each string. */
  public String maskStrings() {
    return SqlParser.maskStrings(text);
  }

  public long estimateWorkingBytes() {
    return estimateWorkingBytes(text.length(), tokenCount);
  }

  /** Returns about the memory of the text, and of the tree with its copies of the literals. */
  public long estimateRetainedBytes() {
    return 4L * text.length() + 64L * tokenCount;
  }
}
