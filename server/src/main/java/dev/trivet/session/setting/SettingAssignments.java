package dev.trivet.session.setting;

import dev.trivet.session.SessionState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@code set_config} calls of one statement. Workers cannot change a session, so a call must be
 * a whole item of the outermost select list, which is evaluated exactly if the query has a row.
 */
public final class SettingAssignments {
  private final Set<Integer> allowedPositions = new HashSet<>();
  private final SortedMap<Integer, Statement.SetSetting> assignments = new TreeMap<>();
  private long maxRowCount = Long.MAX_VALUE;

  public void allowInSelectList(Query query) {
    if (query.body() instanceof QueryBody.SelectBlock block) {
      for (QueryBody.SelectItem item : block.items()) {
        if (item.expression() instanceof SqlExpression.FunctionCall call) {
          allowedPositions.add(call.position());
        }
      }
    }
  }

  public void addAssignment(Statement.SetSetting assignment, int position) {
    if (!allowedPositions.contains(position)) {
      throw SqlException.unsupported(
          "set_config other than as an item of a SELECT statement's select list", position);
    }
    assignments.put(position, assignment);
  }

  public void limitRowCount(long maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  /** Applies the assignments of a query that has returned {@code rowCount} rows, at least one. */
  public void applyAssignments(SessionState session, long rowCount) {
    if (rowCount > maxRowCount) {
      throw SqlException.unsupported(
          "an expression that reads a setting both before and after set_config changes it", 0);
    }
    assignments.values().forEach(new SettingChanges(session)::applyAssignment);
  }
}
