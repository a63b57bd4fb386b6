package dev.trivet.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One SQL statement. */
public sealed interface Statement {
  /** SELECT, VALUES, TABLE or WITH. */
  record Select(Query query) implements Statement {}

  /** {@code columnNames} is empty if the statement lists none. */
  record Insert(QualifiedName table, List<String> columnNames, Query query) implements Statement {}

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
      implements Statement {
    public boolean isUpdate() {
      return !assignments.isEmpty();
    }
  }

  /** One column of an UPDATE's SET clause. */
  record Assignment(String columnName, SqlExpression value) {}

  /** ALTER TABLE. */
  record AlterTable(QualifiedName table, boolean ifExists, List<Alteration> alterations)
      implements Statement {}

  /** CREATE TABLE with a column list. */
  record CreateTable(
      QualifiedName table, boolean ifNotExists, List<TableElement> columns, Placement placement)
      implements Statement {}

  /** CREATE TABLE AS. WITH NO DATA becomes LIMIT 0 in {@code query}. */
  record CreateTableAs(
      QualifiedName table,
      boolean ifNotExists,
      List<String> columnNames,
      Query query,
      boolean withData,
      Placement placement)
      implements Statement {}

  /** {@code queryText} is the text of {@code query}, which the catalog stores. */
  record CreateView(
      QualifiedName view,
      boolean orReplace,
      List<String> columnNames,
      Query query,
      String queryText)
      implements Statement {}

  /** DROP TABLE. */
  record DropTable(List<QualifiedName> tables, boolean ifExists, boolean cascade)
      implements Statement {}

  /** DROP VIEW. */
  record DropView(List<QualifiedName> views, boolean ifExists, boolean cascade)
      implements Statement {}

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

  /** PREPARE of a {@link Select}, an {@link Insert} or a {@link ChangeRows}. */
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

  /** CREATE USER or CREATE ROLE. */
  record CreateUser(String name, UserOptions options) implements Statement {}

  /** ALTER USER or ALTER ROLE. */
  record AlterUser(String name, UserOptions options) implements Statement {}

  /** DROP USER or DROP ROLE. */
  record DropUser(List<String> names, boolean ifExists) implements Statement {}

  /** One entry of the column list of CREATE TABLE. */
  sealed interface TableElement {}

  /** One column. */
  record ColumnDefinition(String name, TypeName type, boolean notNull) implements TableElement {}

  /** LIKE, which stands for the columns of {@code table}. */
  record LikeTable(QualifiedName table) implements TableElement {}

  /**
   * The DISTRIBUTED and SORTED BY clauses.
   *
   * @param keyColumns the columns of DISTRIBUTED BY; empty for the default, the first column
   * @param sortColumn null for the default
   */
  record Placement(DistributionKind kind, List<String> keyColumns, @Nullable String sortColumn) {
    public static final Placement DEFAULT = new Placement(DistributionKind.HASH, List.of(), null);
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

  /** PASSWORD, READ ONLY or READ WRITE, and [NO]SUPERUSER. A null component was not specified. */
  record UserOptions(
      @Nullable String password,
      @Nullable Boolean readOnly,
      @Nullable Boolean superuser,
      @Nullable Boolean noLogin) {}
}
