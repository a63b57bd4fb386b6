package dev.trivet.sql.parser;

import dev.trivet.sql.SqlException;
import java.util.List;

/** Parses SQL text. */
public final class SqlParser {
  private SqlParser() {}

  /** Returns the statements of {@code text}, which semicolons separate. There may be none. */
  public static List<ParsedStatement> parse(String text) {
    if (text.isBlank()) {
      return List.of();
    }
    throw SqlException.unsupported(text, 1);
  }
}
