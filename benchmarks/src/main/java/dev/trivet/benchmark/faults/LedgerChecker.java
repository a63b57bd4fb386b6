package dev.trivet.benchmark.faults;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Replays the requests of the {@link LedgerClient}, which are sequential. */
final class LedgerChecker {
  /** For each row, the versions that it may have. An unknown outcome leaves two. */
  private final Map<Integer, Set<Integer>> possibleVersions = new TreeMap<>();

  private final List<Violation> violations = new ArrayList<>();

  private LedgerChecker() {}

  static List<Violation> checkReads(List<Event> events) {
    LedgerChecker checker = new LedgerChecker();
    for (Event event : events) {
      if (event instanceof Event.LedgerWrite write) {
        checker.applyWrite(write);
      } else if (event instanceof Event.LedgerRead read && read.call().error() == null) {
        checker.checkRead(read);
      }
    }
    return checker.violations;
  }

  private void applyWrite(Event.LedgerWrite write) {
    Set<Integer> versions =
        possibleVersions.computeIfAbsent(
            write.rowId(), _ -> new HashSet<>(Set.of(LedgerClient.ABSENT)));
    if (write.isAcknowledged()) {
      versions.clear();
    }
    if (write.mayHaveCommitted()) {
      versions.add(write.version());
    }
  }

  private void checkRead(Event.LedgerRead read) {
    List<String> unexplainedRows = new ArrayList<>(read.rows());
    possibleVersions.forEach(
        (rowId, versions) -> {
          boolean isPresent =
              versions.stream().anyMatch(version -> unexplainedRows.remove(rowId + ":" + version));
          if (!isPresent && !versions.contains(LedgerClient.ABSENT)) {
            reportRead(read, "lacks row %d with a version in %s".formatted(rowId, versions));
          }
        });
    if (!unexplainedRows.isEmpty()) {
      reportRead(read, "has the deleted, replaced or uncommitted rows " + unexplainedRows);
    }
  }

  private void reportRead(Event.LedgerRead read, String description) {
    violations.add(
        new Violation(Promise.DURABILITY, "fault_ledger " + description + " in " + read.call()));
  }
}
