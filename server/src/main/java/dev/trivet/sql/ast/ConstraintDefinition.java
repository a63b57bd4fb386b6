package dev.trivet.sql.ast;

import dev.trivet.catalog.Constraint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A PRIMARY KEY, UNIQUE, CHECK or FOREIGN KEY constraint as written. */
public record ConstraintDefinition(
    @Nullable String name,
    Constraint.Kind kind,
    List<String> columnNames,
    Constraint.Timing timing,
    @Nullable Target target,
    @Nullable Check check,
    boolean nullsNotDistinct,
    Constraint.Enforcement enforcement)
    implements Statement.TableElement {

  /**
   * The condition of a CHECK, whose column references are the {@code columnNames}, in their order.
   *
   * @param textParts the parts of {@code sql} before each reference, and that after the last
   * @param timeZone the zone of its literals; null for the session's
   */
  public record Check(String sql, List<String> textParts, @Nullable String timeZone) {}

  /** The REFERENCES clause. Without {@code columnNames} it denotes the primary key. */
  public record Target(QualifiedName table, List<String> columnNames, Constraint.Rules rules) {}
}
