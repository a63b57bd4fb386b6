package dev.trivet.sql.ast;

import dev.trivet.catalog.KeyConstraint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A PRIMARY KEY, UNIQUE or FOREIGN KEY constraint as written. */
public record KeyDefinition(
    @Nullable String name,
    KeyConstraint.Kind kind,
    List<String> columnNames,
    KeyConstraint.Timing timing,
    @Nullable Target target)
    implements Statement.TableElement {

  /** The REFERENCES clause. Without {@code columnNames} it denotes the primary key. */
  public record Target(QualifiedName table, List<String> columnNames, KeyConstraint.Rules rules) {}
}
