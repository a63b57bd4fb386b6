package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.message.Serialization;
import dev.trivet.session.LoadDescription;
import dev.trivet.session.LoadTicket;
import dev.trivet.sql.Identifiers;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.postgresql.PGConnection;

/** The SQL side of a load: one transaction, which rolls back unless {@link #commitLoad} returns. */
final class LoadSession implements AutoCloseable {
  /** How many times as long as the writing of rows their sorting and encoding may take. */
  private static final int MAX_SEAL_TIME_RATIO = 10;

  /** Matches a dot outside double quotes. */
  private static final Pattern NAME_SEPARATOR =
      Pattern.compile("\\.(?=[^\"]*+(?:\"[^\"]*+\"[^\"]*+)*+$)");

  private final LoadRequest request;
  private final Connection connection;
  private final CoordinatorWatchdog watchdog;

  /** In SQL syntax, with each part in quotes. */
  private final String tableName;

  /** From the request, or else from the settings of the session. Empty for none. */
  private String label = "";

  LoadSession(LoadRequest request) throws SQLException {
    this(request, CoordinatorWatchdog.DEFAULT_TIMEOUT);
  }

  LoadSession(LoadRequest request, Duration coordinatorTimeout) throws SQLException {
    this(request, SqlUrl.parse(request.url()), coordinatorTimeout);
  }

  private LoadSession(LoadRequest request, SqlUrl url, Duration coordinatorTimeout)
      throws SQLException {
    this.request = request;
    tableName =
        Stream.of(NAME_SEPARATOR.split(request.table(), -1))
            .map(part -> quoteName(Identifiers.parseName(part)))
            .collect(Collectors.joining("."));
    connection = url.connect();
    try {
      watchdog = new CoordinatorWatchdog(connection, url, coordinatorTimeout);
      // The session is idle while the files are read, for their types and for their rows.
      executeSql("SET idle_in_transaction_session_timeout = 0");
      boolean _ =
          watchdog.watchCall(
              () -> {
                RoleTimeZone.applyDefault(connection, url);
                return true;
              });
      connection.setAutoCommit(false);
    } catch (SQLException error) {
      connection.close();
      throw error;
    }
  }

  /** Skips the coordinators that admit a login, but would refuse the commit for their clock. */
  static LoadSession openWritableSession(LoadRequest request) throws SQLException {
    SqlUrl url = SqlUrl.parse(request.url());
    while (true) {
      LoadSession session = new LoadSession(request, url, CoordinatorWatchdog.DEFAULT_TIMEOUT);
      try {
        session.checkClock();
        return session;
      } catch (SQLException error) {
        try (session) {
          if (!SqlState.CANNOT_CONNECT_NOW.getCode().equals(error.getSQLState())) {
            throw error;
          }
          url = url.excludeHost(session.connection).orElseThrow(() -> error);
        }
      }
    }
  }

  private void checkClock() throws SQLException {
    connection.setAutoCommit(true);
    callWithTableName("check_clock");
    connection.setAutoCommit(false);
  }

  private void callWithTableName(String procedureName) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("CALL trivet." + procedureName + "(?)")) {
      statement.setString(1, tableName);
      boolean _ = watchdog.watchCall(statement::execute);
    }
  }

  boolean hasTable() throws SQLException {
    String sql = "SELECT 1 WHERE to_regclass(?) IS NOT NULL";
    return selectString(sql, tableName).isPresent();
  }

  /** Creates the table, and returns the statement that did it. */
  String createTable(List<ColumnLayout> columns) throws SQLException {
    String sql =
        columns.stream()
            .map(
                column ->
                    quoteName(ColumnMatcher.normalizeName(column.name())) + " " + column.type())
            .collect(
                Collectors.joining(
                    ", ", "CREATE TABLE " + tableName + " (", ") DISTRIBUTED RANDOMLY"));
    executeSql(sql);
    return sql;
  }

  /** Returns nothing if the label is already committed. */
  Optional<LoadTicket> beginLoad() throws SQLException {
    if (request.label() != null) {
      checkUndecodedLabel(request.label());
      String literal = connection.unwrap(PGConnection.class).escapeLiteral(request.label());
      executeSql("SET LOCAL trivet.load_label = '" + literal + "'");
    }
    label = selectString("SELECT current_setting(?)", "trivet.load_label").orElseThrow();
    if (request.replaceRows() && !isLabelCommitted(label)) {
      executeSql("TRUNCATE " + tableName);
    }
    return requestTicket();
  }

  /** Like {@link #beginLoad}, for more rows after the load of {@code previous} has finished. */
  Optional<LoadTicket> beginNextLoad(LoadTicket previous) throws SQLException {
    Optional<LoadTicket> ticket = requestTicket();
    LoadTarget target = ticket.orElse(previous).target();
    if (target.tableId() != previous.target().tableId()
        || !target.layout().equals(previous.target().layout())) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "table %s was changed during the load; retry it".formatted(tableName));
    }
    return ticket;
  }

  private Optional<LoadTicket> requestTicket() throws SQLException {
    return selectString("CALL trivet.begin_load(?)", tableName)
        .map(text -> decodeRecord(text, LoadTicket.class));
  }

  WorkerFailureCheck createFailureCheck(LoadTicket ticket) {
    return new WorkerFailureCheck(watchdog.getCoordinatorUrl(), ticket.target().replicaMap());
  }

  LoadDescription describeTable() throws SQLException {
    return decodeRecord(
        selectString("CALL trivet.describe_table(?)", tableName).orElseThrow(),
        LoadDescription.class);
  }

  /**
   * Returns the error to report for {@code writeError}. Workers refuse the rows of a canceled or
   * terminated load as they do after a restart, and only the coordinator knows the reason.
   */
  TrivetException explainWriteError(TrivetException writeError) {
    if (writeError.getSqlState() == SqlState.DISK_FULL) {
      return explainFullDisk(writeError);
    }
    if (writeError.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
      return writeError;
    }
    try {
      callWithTableName("check_load");
      return writeError;
    } catch (SQLException error) {
      TrivetException reason = SqlUrl.translateError(error);
      return reason.getSqlState() == SqlState.QUERY_CANCELED
              || reason.getSqlState() == SqlState.ADMIN_SHUTDOWN
          ? reason
          : writeError;
    }
  }

  private TrivetException explainFullDisk(TrivetException writeError) {
    try {
      String advice = selectString("CALL trivet.describe_release(?)", tableName).orElseThrow();
      return new TrivetException(
          SqlState.DISK_FULL, writeError.getMessage() + "; " + advice, writeError);
    } catch (SQLException _) {
      return writeError;
    }
  }

  /** Throws, now or at the commit, if the label is committed with other rows. */
  void recordChecksum(RowChecksum checksum) throws SQLException {
    if (!label.isEmpty()) {
      // A skipped load has omitted its TRUNCATE.
      callProcedure(
          "record_checksum", request.replaceRows() ? checksum.withReplacement() : checksum);
    }
  }

  /**
   * Has the workers make the rows durable, with a timeout that grows with {@code writeDuration}.
   */
  void finishLoad(WriteSummary summary, Duration writeDuration) throws SQLException {
    extendStatementTimeout(writeDuration);
    callProcedure("finish_load", summary);
  }

  void extendStatementTimeout(Duration writeDuration) throws SQLException {
    Duration timeout = getStatementTimeout();
    if (!timeout.isZero()) {
      long millis = timeout.plus(writeDuration.multipliedBy(MAX_SEAL_TIME_RATIO)).toMillis();
      executeSql("SET LOCAL statement_timeout = " + Math.min(millis, Integer.MAX_VALUE));
    }
  }

  Duration getStatementTimeout() throws SQLException {
    String seconds =
        selectString("SELECT extract(epoch FROM current_setting(?)::interval)", "statement_timeout")
            .orElseThrow();
    return Duration.ofMillis(Math.round(Double.parseDouble(seconds) * 1000));
  }

  /** Returns false if the rows were skipped, because another load has committed the label. */
  boolean commitLoad() throws SQLException {
    try {
      return watchdog.watchCall(
          () -> {
            connection.commit();
            return !hasSkippedLoadNotice();
          });
    } catch (SQLException error) {
      if (!SqlUrl.isConnectionFailure(error)) {
        throw error;
      }
      throw new TrivetException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the outcome of the commit is unknown (%s): see system.loads%s"
              .formatted(
                  error.getMessage(), label.isEmpty() ? "" : ", or load again with the same label"),
          error);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private boolean hasSkippedLoadNotice() throws SQLException {
    SQLWarning notices = connection.getWarnings();
    return notices != null
        && StreamSupport.stream(notices.spliterator(), false)
            .anyMatch(
                notice -> String.valueOf(notice.getMessage()).contains("is already committed"));
  }

  /** A stored label can have U+FFFD for each non-ASCII byte, from a loader without a locale. */
  private void checkUndecodedLabel(String label) throws SQLException {
    String undecoded = new String(label.getBytes(UTF_8), US_ASCII);
    if (!undecoded.equals(label) && isLabelCommitted(undecoded) && !isLabelCommitted(label)) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "load label \"%s\" may already be committed as \"%s\": see system.loads; new data needs another label"
              .formatted(label, undecoded));
    }
  }

  private boolean isLabelCommitted(String label) throws SQLException {
    return !label.isEmpty()
        && selectString(
                "SELECT label FROM system.loads WHERE label = ? AND state = 'committed'", label)
            .isPresent();
  }

  private Optional<String> selectString(String sql, String parameter) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, parameter);
      try (ResultSet rows = watchdog.watchCall(statement::executeQuery)) {
        return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
      }
    }
  }

  private void callProcedure(String name, Record argument) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("CALL trivet." + name + "(?)")) {
      statement.setString(1, Base64.getEncoder().encodeToString(Serialization.toBytes(argument)));
      boolean _ = watchdog.watchCall(statement::execute);
    }
  }

  private static <T extends Record> T decodeRecord(String text, Class<T> type) {
    return Serialization.fromBytes(Base64.getDecoder().decode(text), type);
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      boolean _ = watchdog.watchCall(() -> statement.execute(sql));
    }
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
