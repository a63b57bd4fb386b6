package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.faults.QuerySpec.Group;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends queries and records their answers. */
record QueryClient(ClientSession session) {
  /** Returns whether the query got an answer. */
  boolean attemptQuery(QuerySpec query) {
    List<Group> groups = new ArrayList<>();
    Event.Call call =
        session.runRequest(connection -> groups.addAll(fetchGroups(connection, query)));
    session.getHistory().addEvent(new Event.Query(query, call, groups));
    return call.error() == null;
  }

  private List<Group> fetchGroups(Connection connection, QuerySpec query) throws SQLException {
    Jdbc.execute(connection, query.formatSettings());
    List<Group> rows = new ArrayList<>();
    session.restartTimer();
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(query.formatSql())) {
      while (results.next()) {
        rows.add(
            new Group(
                results.getInt(1), results.getInt(2), results.getLong(3), results.getLong(4)));
      }
    } finally {
      // Otherwise the next query's SET statements would run under this one's timeout.
      if (query.timeoutMillis() < QuerySpec.FULL_TIMEOUT_MILLIS) {
        session.close();
      }
    }
    return query.aggregated() ? rows : mergeRows(rows);
  }

  private static List<Group> mergeRows(List<Group> rows) {
    Map<List<Integer>, Group> groups = new HashMap<>();
    rows.forEach(row -> groups.merge(List.of(row.branch(), row.loadId()), row, Group::merge));
    return List.copyOf(groups.values());
  }
}
