package dev.trivet.sql.ast;

/** One action of ALTER TABLE. */
public sealed interface Alteration {
  /** ADD COLUMN. */
  record AddColumn(Statement.ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  /** DROP COLUMN. */
  record DropColumn(String name, boolean ifExists, boolean cascade) implements Alteration {}

  /** RENAME COLUMN. */
  record RenameColumn(String name, String newName) implements Alteration {}
}
