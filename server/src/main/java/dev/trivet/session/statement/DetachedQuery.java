package dev.trivet.session.statement;

import dev.trivet.catalog.User;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.SessionManager;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A query of text columns that runs with a user's rights and limits, but is not recorded. */
public record DetachedQuery(String sql, List<Constant> parameters) {
  /** Returns each row's values by column name, without the NULLs. An interrupt cancels it. */
  public List<Map<String, String>> readRows(SessionManager sessions, User user) {
    return sessions.runDetached(user, this::readRows);
  }

  /**
   * Returns the one column of {@code sql}, read as a superuser without limits. Under REPEATABLE
   * READ, a query of the history does not wait for a batch, so the writer of those may call this.
   */
  public static List<String> readStoredColumn(SessionManager sessions, String sql) {
    User superuser =
        sessions.getServices().catalog().getLocalState().users().values().stream()
            .filter(user -> user.superuser() && !user.noLogin())
            .findFirst()
            .orElseThrow(
                () -> new TrivetException(SqlState.CANNOT_CONNECT_NOW, "no superuser can log in"));
    return sessions.runDetached(
        superuser,
        session -> {
          session
              .settings()
              .setValue(
                  SettingDefinitions.DEFAULT_ISOLATION, SettingDefinitions.REPEATABLE_READ, false);
          session.settings().disableRoleLimits();
          session.transaction().beginStatement();
          return new DetachedQuery(sql, List.of())
              .readRows(session).stream().flatMap(row -> row.values().stream()).toList();
        });
  }

  private List<Map<String, String>> readRows(SessionState session) {
    List<Map<String, String>> rows = new ArrayList<>();
    try (StatementContext context =
        new StatementContext(session, Parameters.ofValues(parameters))) {
      context.requireWorkers();
      BoundQuery query = context.bindCurrentQuery(SqlParser.parseQuery(sql));
      try (QueryResult result = QueryCommands.runInternalQuery(context, query, null)) {
        for (Batch batch; (batch = result.read()) != null; ) {
          for (int row = 0; row < batch.rowCount(); row++) {
            rows.add(convertRow(query.names(), batch, row));
          }
        }
      }
    }
    return rows;
  }

  private static Map<String, String> convertRow(List<String> names, Batch batch, int row) {
    Map<String, String> values = new HashMap<>();
    for (int column = 0; column < names.size(); column++) {
      Bytes text = Constants.fromVector(DataType.TEXT, batch.getColumn(column), row).bytesValue();
      if (text != null) {
        values.put(names.get(column), text.toString());
      }
    }
    return values;
  }
}
