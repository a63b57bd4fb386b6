package dev.trivet.sql.ast;

import dev.trivet.catalog.Privilege;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One WHEN clause of a MERGE. */
public record MergeClause(boolean isMatched, @Nullable SqlExpression condition, Action action) {
  /** What follows THEN. */
  public sealed interface Action {}

  /** UPDATE SET. */
  public record Update(List<Statement.Assignment> assignments) implements Action {}

  /** DELETE. */
  public record Delete() implements Action {}

  /** INSERT. Both lists are empty for DEFAULT VALUES. */
  public record Insert(List<String> columnNames, List<SqlExpression> values) implements Action {}

  /** DO NOTHING. */
  public record DoNothing() implements Action {}

  /** Returns the privilege on the target table that the action requires. */
  public Privilege getPrivilege() {
    return switch (action) {
      case Update _ -> Privilege.UPDATE;
      case Delete _ -> Privilege.DELETE;
      case Insert _ -> Privilege.INSERT;
      case DoNothing _ -> Privilege.SELECT;
    };
  }
}
