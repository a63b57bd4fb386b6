package dev.trivet.session;

import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@code set_config} calls of one statement. Workers cannot change a session, so a call must be
 * a whole item of the outermost select list, which is evaluated exactly if the query has a row.
 */
final class SettingAssignments {
  private final Set<Integer> allowedPositions = new HashSet<>();
  private final SortedMap<Integer, Statement.SetSetting> assignments = new TreeMap<>();
  private int selectListEnd;

  void allowInSelectList(Query query) {
    if (query.body() instanceof QueryBody.SelectBlock block) {
      for (QueryBody.SelectItem item : block.items()) {
        // A grouping key is evaluated first, and an item must match it.
        selectListEnd = block.groupingSets().isEmpty() ? item.lastTokenPosition() : 0;
        if (item.expression() instanceof SqlExpression.FunctionCall call) {
          allowedPositions.add(call.position());
        }
      }
    }
  }

  void addAssignment(Statement.SetSetting assignment, int position) {
    if (!allowedPositions.contains(position)) {
      throw SqlException.unsupported(
          "set_config other than as an item of a SELECT statement's select list", position);
    }
    assignments.put(position, assignment);
  }

  Optional<Statement.SetSetting> findLastBefore(String name, int position) {
    if (position > selectListEnd) {
      // The clauses after the select list are evaluated before it.
      return Optional.empty();
    }
    return assignments.headMap(position).reversed().values().stream()
        .filter(assignment -> assignment.name().equalsIgnoreCase(name))
        .findFirst();
  }

  void applyAssignments(SessionState session) {
    assignments.values().forEach(new SessionCommands(session)::execute);
  }
}
