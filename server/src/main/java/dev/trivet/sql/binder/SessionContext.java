package dev.trivet.sql.binder;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.Table;
import dev.trivet.sql.SearchPath;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;

/** The session values that a statement can read. The binder turns each into a constant. */
public interface SessionContext {
  /** Returns the value of {@code session_user}. */
  String getUserName();

  AccessControl getAccess();

  String getDatabaseName();

  default SearchPath getSearchPath() {
    return SearchPath.PUBLIC;
  }

  /** Returns the value of {@code version()}. */
  String getVersion();

  /** Returns the value of {@code pg_backend_pid()}. */
  int getProcessId();

  /** Returns the value of {@code now()}. */
  Instant getTransactionStartTime();

  /** Returns the value of {@code statement_timestamp()}. */
  default Instant getStatementStartTime() {
    return getTransactionStartTime();
  }

  /** Returns the zone in which TIMESTAMPTZ values are read and converted. */
  default ZoneId getTimeZone() {
    return ZoneOffset.UTC;
  }

  /** Returns the value that SHOW gives for {@code name}, if there is such a setting. */
  Optional<String> findSetting(String name);

  /** Records a call of {@code set_config} at {@code position}, and returns its result. */
  default String assignSetting(Statement.SetSetting assignment, int position) {
    throw SqlException.unsupported("set_config", position);
  }

  /** Throws unless the call at {@code position} may signal the sessions of its result's rows. */
  default void checkSignalCall(String functionName, int position) {
    throw SqlException.unsupported(
        functionName + " other than as an item of a SELECT statement's select list", position);
  }

  /** Makes a statement with {@code set_config} fail if it returns over {@code maxRowCount} rows. */
  default void limitAssigningRows(long maxRowCount) {}

  /** Returns the zone for a valid value of the setting {@code TimeZone}. */
  default ZoneId parseTimeZone(String value) {
    return ZoneId.of(value);
  }

  VirtualTables getVirtualTables();

  default NameResolver createResolver(CatalogSnapshot snapshot) {
    return new NameResolver(
        snapshot, getAccess(), getVirtualTables(), getSearchPath(), this::recordLookup);
  }

  /** Tells the statement's transaction how a name was resolved. */
  default void recordLookup(NameLookup lookup) {}

  /** Records that the statement reads a system table or a setting, which has no version. */
  default void markUnversionedRead() {}

  /**
   * Returns the committed rows of {@code table} at {@code micros} since 1970-01-01 UTC, for one
   * scan.
   */
  default Table openPastTable(Table table, long micros) {
    throw SqlException.unsupported("FOR SYSTEM_TIME AS OF", 0);
  }

  /** Returns the latest committed state, which has every commit up to {@code micros}. */
  default CatalogState readLatestState(long micros) {
    throw SqlException.unsupported("FOR SYSTEM_TIME AS OF", 0);
  }

  /** Records that a plan of the statement scans hidden columns of a table. */
  default void markHiddenColumnRead(long tableId) {}

  /** Reserves memory for what the statement's text does not show, until its end, or throws. */
  default void reserveWorkingBytes(long bytes) {}
}
