package dev.trivet.benchmark;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;

/** Prints what the nodes hold: one line for each moment, with the largest value of each role. */
record FootprintReport(Connection connection, PrintWriter output) {
  private static final double MEGABYTE = 1e6;

  void printHeader() {
    output.println(
        "moment           stored_loads | worker: heap_mb threads descriptors  files file_mb"
            + " | coordinator: heap_mb threads descriptors  files file_mb");
  }

  void printFootprints(String moment) throws SQLException {
    String loadCount =
        Jdbc.queryStrings(connection, "SELECT sum(load_count) FROM system.tables").getFirst();
    Answer nodes = Answer.fetch(connection, "CALL trivet.measure_nodes()");
    output.printf(
        "%-16s %12s |         %s |              %s%n",
        moment, loadCount, formatMaxima(nodes, "worker"), formatMaxima(nodes, "coordinator"));
  }

  private static String formatMaxima(Answer nodes, String role) {
    return String.format(
        Locale.ROOT,
        "%7.1f %7d %11d %6d %7.1f",
        findMaximum(nodes, role, "heap_bytes") / MEGABYTE,
        findMaximum(nodes, role, "thread_count"),
        findMaximum(nodes, role, "descriptor_count"),
        findMaximum(nodes, role, "file_count"),
        findMaximum(nodes, role, "file_bytes") / MEGABYTE);
  }

  private static long findMaximum(Answer nodes, String role, String columnName) {
    int roleIndex = nodes.columnNames().indexOf("role");
    int valueIndex = nodes.columnNames().indexOf(columnName);
    return nodes.rows().stream()
        .filter(row -> role.equals(row.get(roleIndex)))
        .mapToLong(row -> Long.parseLong(row.get(valueIndex)))
        .max()
        .orElse(0);
  }
}
