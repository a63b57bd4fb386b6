package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * A table and its rows, or a view or copy whose definition supplies them.
 *
 * @param kind TABLE or VIEW
 * @param definition the text after the name in the CREATE statement
 * @param distribution the DISTRIBUTED clause, which only Trivet gets
 * @param loadCount the number of INSERT statements over which the rows are spread
 */
record GeneratedTable(
    String kind,
    Relation relation,
    String definition,
    String distribution,
    List<String> rows,
    int loadCount) {
  String getName() {
    return relation.sql().toString();
  }

  GeneratedTable withRows(List<String> newRows) {
    return new GeneratedTable(kind, relation, definition, distribution, newRows, loadCount);
  }

  List<String> getCreateStatements(boolean isDistributed) {
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE %s %s %s %s"
            .formatted(kind, getName(), definition, isDistributed ? distribution : "")
            .strip());
    int rowsPerLoad = Math.ceilDiv(rows.size(), loadCount);
    for (int start = 0; start < rows.size(); start += rowsPerLoad) {
      List<String> load = rows.subList(start, Math.min(rows.size(), start + rowsPerLoad));
      statements.add("INSERT INTO " + getName() + " VALUES\n  " + String.join(",\n  ", load));
    }
    return statements;
  }

  String getDropStatement() {
    return "DROP " + kind + " IF EXISTS " + getName();
  }
}
