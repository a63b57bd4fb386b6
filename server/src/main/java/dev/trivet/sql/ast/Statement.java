package dev.trivet.sql.ast;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One SQL statement. */
public sealed interface Statement {
  /** SELECT, VALUES, TABLE or WITH. */
  record Select(Query query) implements Statement {}

  /**
   * INSERT.
   *
   * @param columnNames empty if the statement lists none
   * @param skippedConflicts null without ON CONFLICT DO NOTHING
   */
  record Insert(
      QualifiedName table,
      List<String> columnNames,
      Query query,
      @Nullable ConflictTarget skippedConflicts)
      implements Statement {}

  /** INSERT with ON CONFLICT DO UPDATE. {@code update} is the clause for a conflicting row. */
  record Upsert(Insert insert, @Nullable String alias, ConflictTarget target, MergeClause update)
      implements RowModification {
    /** The name under which {@code update} reads the row that was proposed for insertion. */
    public static final String PROPOSED_ROW_NAME = "excluded";

    @Override
    public QualifiedName table() {
      return insert.table();
    }
  }

  /** The keys of ON CONFLICT. Without columns and a name, it denotes all keys of the table. */
  record ConflictTarget(List<String> columnNames, @Nullable String constraintName) {
    public boolean isUnspecified() {
      return columnNames.isEmpty() && constraintName == null;
    }
  }

  /** A statement that can delete or replace rows of its table. */
  sealed interface RowModification extends Statement {
    QualifiedName table();
  }

  /** MERGE. {@code condition} joins {@code source} to the table. */
  record Merge(
      List<Query.CommonTable> commonTables,
      QualifiedName table,
      @Nullable String alias,
      FromItem source,
      SqlExpression condition,
      List<MergeClause> clauses)
      implements RowModification {}

  /**
   * UPDATE, or DELETE if there are no {@code assignments}.
   *
   * @param from the items of FROM or USING
   */
  record ChangeRows(
      List<Query.CommonTable> commonTables,
      QualifiedName table,
      @Nullable String alias,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable SqlExpression where)
      implements RowModification {
    public boolean isUpdate() {
      return !assignments.isEmpty();
    }
  }

  /** One column of an UPDATE's SET clause. */
  record Assignment(String columnName, SqlExpression value) {}

  /** ALTER TABLE or ALTER MATERIALIZED VIEW that changes columns, keys or the distribution. */
  record AlterTable(
      ObjectKind kind, QualifiedName table, boolean ifExists, List<Alteration> alterations)
      implements Statement {}

  /**
   * CREATE TABLE with a column list. TEMPORARY becomes the schema {@code pg_temp}, as for a view.
   */
  record CreateTable(
      QualifiedName table,
      boolean ifNotExists,
      List<TableElement> columns,
      Placement placement,
      CommitAction commitAction)
      implements Statement {}

  /** CREATE TABLE AS. WITH NO DATA becomes LIMIT 0 in {@code query}. */
  record CreateTableAs(
      QualifiedName table,
      boolean ifNotExists,
      List<String> columnNames,
      Query query,
      boolean withData,
      Placement placement,
      CommitAction commitAction)
      implements Statement {}

  /**
   * {@code queryText} is the text of {@code query}, which follows {@code queryOffset} code points
   * of the script.
   */
  record CreateView(
      QualifiedName view,
      boolean orReplace,
      List<String> columnNames,
      Query query,
      String queryText,
      int queryOffset)
      implements Statement {}

  /** CREATE MATERIALIZED VIEW. */
  record CreateMaterializedView(
      CreateView definition, boolean ifNotExists, boolean withData, Placement placement)
      implements Statement {}

  /** REFRESH MATERIALIZED VIEW. */
  record RefreshView(QualifiedName view, boolean concurrently, boolean withData)
      implements Statement {}

  /** ALTER TABLE or ALTER VIEW with RENAME TO or SET SCHEMA. A null component does not change. */
  record RenameRelation(
      ObjectKind kind,
      QualifiedName name,
      boolean ifExists,
      @Nullable String newSchema,
      @Nullable String newName)
      implements Statement {}

  /** CREATE SCHEMA. A null {@code name} means that of {@code owner}. */
  record CreateSchema(@Nullable String name, boolean ifNotExists, RoleName owner)
      implements Statement {}

  /** ALTER SCHEMA with RENAME TO. */
  record RenameSchema(String name, String newName) implements Statement {}

  /** DROP SCHEMA. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascade) implements Statement {}

  /** DROP TABLE or DROP VIEW. */
  record DropRelations(
      ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements Statement {}

  /** UNDROP TABLE. */
  record UndropTable(QualifiedName table) implements Statement {}

  /** ALTER SYSTEM. {@code value} is null for RESET and DEFAULT. */
  record AlterSystem(String name, @Nullable String value) implements Statement {}

  /** TRUNCATE. */
  record Truncate(List<QualifiedName> tables) implements Statement {}

  /** ANALYZE, VACUUM or CREATE INDEX, as {@code command} says. None of them has any effect. */
  record Analyze(String command, List<QualifiedName> tables) implements Statement {}

  /**
   * COPY FROM STDIN.
   *
   * @param options by lower-case name as in the parenthesized syntax, whichever syntax was used. An
   *     option without a value has the value {@code true}, and a column list is joined by commas.
   */
  record CopyFrom(QualifiedName table, List<String> columnNames, Map<String, String> options)
      implements Statement {}

  /** COPY TO STDOUT. A table becomes a query, and {@code options} is as in {@link CopyFrom}. */
  record CopyTo(Query query, Map<String, String> options) implements Statement {}

  /** BEGIN or START TRANSACTION. */
  record Begin(TransactionModes modes) implements Statement {}

  /** COMMIT or END. */
  record Commit() implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements Statement {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements Statement {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements Statement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements Statement {}

  /** SET TRANSACTION, or with {@code sessionDefault} SET SESSION CHARACTERISTICS. */
  record SetTransaction(TransactionModes modes, boolean sessionDefault) implements Statement {}

  /**
   * SET, or RESET of one setting.
   *
   * @param name in lower case; SET TIME ZONE gives {@code timezone}
   * @param value a list is joined by ", "; null for DEFAULT
   */
  record SetSetting(String name, @Nullable String value, boolean local, boolean isReset)
      implements Statement {}

  /** RESET ALL. */
  record ResetAll() implements Statement {}

  /** {@code name} is in lower case, and {@code all} for SHOW ALL. */
  record Show(String name) implements Statement {}

  /** {@code target} is {@code ALL}, {@code PLANS}, {@code SEQUENCES} or {@code TEMP}. */
  record Discard(String target) implements Statement {}

  /** PREPARE of a {@link Select}, an {@link Insert} or a {@link RowModification}. */
  record Prepare(String name, List<TypeName> parameterTypes, Statement statement)
      implements Statement {}

  /** EXECUTE of a prepared statement. */
  record Execute(String name, List<SqlExpression> arguments) implements Statement {}

  /** CALL of a built-in procedure. */
  record Call(QualifiedName procedure, List<SqlExpression> arguments) implements Statement {}

  /** A null {@code name} means ALL. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** UNLISTEN, which connection pools send. There is never a listener. */
  record Unlisten() implements Statement {}

  /** DECLARE of a forward-only cursor. */
  record DeclareCursor(String name, boolean binary, boolean withHold, Query query)
      implements Statement {}

  /** FETCH, or with {@code move} MOVE, of up to {@code rowCount} rows; ALL is Long.MAX_VALUE. */
  record Fetch(String name, long rowCount, boolean move) implements Statement {}

  /** A null {@code name} means ALL. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /** EXPLAIN of a statement that runs a query. */
  record Explain(Statement statement, boolean analyze, boolean json) implements Statement {}

  /** CREATE USER or CREATE ROLE. Its options IN ROLE, ROLE and ADMIN become {@code grants}. */
  record CreateUser(String name, UserOptions options, List<GrantRole> grants)
      implements Statement {}

  /** ALTER USER or ALTER ROLE. */
  record AlterUser(RoleName name, UserOptions options) implements Statement {}

  /** ALTER ROLE ... SET or RESET. {@code assignment} is null for RESET ALL. */
  record AlterRoleSetting(RoleName name, @Nullable SetSetting assignment) implements Statement {}

  /** DROP USER or DROP ROLE. */
  record DropUser(List<String> names, boolean ifExists) implements Statement {}

  /**
   * GRANT or REVOKE on the objects {@code names}, or with {@code allTables} on the relations of
   * these schemas.
   */
  record Grant(
      ObjectKind kind, List<QualifiedName> names, boolean allTables, PrivilegeChange change)
      implements Statement {}

  /** GRANT or REVOKE of membership. A REVOKE with {@code adminOption} removes only that option. */
  record GrantRole(
      boolean revoke, List<RoleName> roles, List<RoleName> members, boolean adminOption)
      implements Statement {}

  /** An empty {@code owners} means the current user, and an empty {@code schemas} all schemas. */
  record AlterDefaultPrivileges(
      List<RoleName> owners, List<String> schemas, ObjectKind kind, PrivilegeChange change)
      implements Statement {}

  /** ALTER ... OWNER TO. */
  record AlterOwner(ObjectKind kind, QualifiedName name, boolean ifExists, RoleName owner)
      implements Statement {}

  /** REASSIGN OWNED. */
  record ReassignOwned(List<RoleName> roles, RoleName owner) implements Statement {}

  /** DROP OWNED. */
  record DropOwned(List<RoleName> roles, boolean cascade) implements Statement {}

  /**
   * COMMENT ON an object, or on {@code columnName} of a relation. A null {@code text} removes it.
   */
  record Comment(
      ObjectKind kind, QualifiedName name, @Nullable String columnName, @Nullable String text)
      implements Statement {}

  /**
   * What a GRANT or a REVOKE does to each of its objects.
   *
   * @param privileges empty for ALL
   * @param grantOption WITH GRANT OPTION, or in a REVOKE, GRANT OPTION FOR
   */
  record PrivilegeChange(
      boolean revoke,
      List<Privilege> privileges,
      List<RoleName> grantees,
      boolean grantOption,
      boolean cascade) {}

  /** One entry of the column list of CREATE TABLE. */
  sealed interface TableElement permits ColumnDefinition, LikeTable, ConstraintDefinition {}

  /** One column, with the text of its default and the constraints that are written after it. */
  record ColumnDefinition(
      String name,
      TypeName type,
      boolean notNull,
      @Nullable String defaultSql,
      List<ConstraintDefinition> constraints)
      implements TableElement {}

  /** LIKE, which stands for the columns of {@code table}. */
  record LikeTable(
      QualifiedName table, boolean copiesDefaults, boolean copiesKeys, boolean copiesChecks)
      implements TableElement {}

  /**
   * The DISTRIBUTED and SORTED BY clauses.
   *
   * @param keyColumns the columns of DISTRIBUTED BY; empty for the default key
   * @param sortColumn null for the default
   */
  record Placement(DistributionKind kind, List<String> keyColumns, @Nullable String sortColumn) {
    public static final Placement DEFAULT = new Placement(DistributionKind.HASH, List.of(), null);

    /** Without any key columns, the distribution key is the first column. */
    public Placement withDefaultKey(List<String> columnNames) {
      return keyColumns.isEmpty() ? new Placement(kind, columnNames, sortColumn) : this;
    }
  }

  /** The ON COMMIT clause of a temporary table. */
  enum CommitAction {
    UNSPECIFIED,
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** The forms of the DISTRIBUTED clause. */
  enum DistributionKind {
    HASH,
    REPLICATED,
    RANDOM
  }

  /**
   * A null component was not specified.
   *
   * @param isolationLevel in lower case, such as {@code read committed}
   */
  record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean readOnly) {}

  /** The options of a role. A null component was not specified. */
  record UserOptions(
      @Nullable String password,
      @Nullable TableAccess tableAccess,
      @Nullable Boolean superuser,
      @Nullable Boolean noLogin,
      @Nullable Boolean noInherit) {}

  /** What a role may do with all tables, besides its grants. */
  enum TableAccess {
    READ_ONLY,
    READ_WRITE,
    GRANTED_ONLY
  }
}
