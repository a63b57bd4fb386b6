package dev.trivet.sql.ast;

import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface Alteration {
  /** ADD COLUMN. */
  record AddColumn(Statement.ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  /** DROP COLUMN. */
  record DropColumn(String name, boolean ifExists, boolean cascade) implements Alteration {}

  /** RENAME COLUMN. */
  record RenameColumn(String name, String newName) implements Alteration {}

  /** SET DEFAULT with the text of its expression, or DROP DEFAULT if that is null. */
  record SetDefault(String columnName, @Nullable String sql) implements Alteration {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNotNull(String columnName, boolean notNull) implements Alteration {}

  /** ALTER COLUMN with TYPE. */
  record SetType(String columnName, TypeName type, @Nullable SqlExpression using)
      implements Alteration {}

  /** SET DISTRIBUTED. */
  record SetDistribution(Statement.Placement placement) implements Alteration {}

  /** ADD of a table constraint. */
  record AddConstraint(ConstraintDefinition constraint) implements Alteration {}

  /** DROP CONSTRAINT. */
  record DropConstraint(String name, boolean ifExists, boolean cascade) implements Alteration {}

  /** VALIDATE CONSTRAINT, or ALTER CONSTRAINT with ENFORCED or NOT ENFORCED. */
  record SetEnforced(String name, boolean isEnforced) implements Alteration {}

  /** RENAME CONSTRAINT. */
  record RenameConstraint(String name, String newName) implements Alteration {}
}
