package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.TableModel.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replays the requests of each {@link ModelClient}, which are sequential. */
final class ModelChecker {
  /** Allows for the drift between the history's monotonic clock and the nodes' wall clock. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(200);

  private final Map<String, TableState> tables = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private Duration retention = Duration.ZERO;

  private static final class TableState {
    final Map<Integer, Version> versions = new HashMap<>();
    TableModel backup = TableModel.EMPTY;

    Version getVersion(int number) {
      return versions.getOrDefault(number, new Version(TableModel.EMPTY, Operation.CREATE, 0));
    }
  }

  /**
   * @param retainedNanos the start of the request that began the version's retention: the {@code
   *     DROP}, or the read that took its time for {@code AS OF}
   */
  private record Version(TableModel model, Operation operation, long retainedNanos) {}

  private ModelChecker() {}

  static List<Violation> checkRequests(List<Event> events) {
    ModelChecker checker = new ModelChecker();
    for (Event event : events) {
      switch (event) {
        case Event.RetentionChange change -> checker.retention = Duration.ofMillis(change.millis());
        case Event.ModelWrite write -> checker.applyWrite(write);
        case Event.ModelRead read -> checker.checkRead(read);
        default -> {}
      }
    }
    return checker.violations;
  }

  private void applyWrite(Event.ModelWrite write) {
    TableState table = getTable(write.tableName());
    Version previous = table.getVersion(write.version() - 1);
    if (write.hasExpired()) {
      checkExpiry(previous, write.call());
    } else if (write.isAcknowledged()) {
      TableModel model =
          previous.model().applyOperation(write.operation(), write.version(), table.backup);
      table.versions.put(
          write.version(), new Version(model, write.operation(), write.call().startNanos()));
      table.backup = write.operation() == Operation.BACKUP ? model : table.backup;
    }
  }

  private void checkRead(Event.ModelRead read) {
    TableState table = getTable(read.tableName());
    Version version = table.getVersion(read.version());
    if (read.hasExpired()) {
      checkExpiry(version, read.call());
    } else if (!read.isPast() && read.query() == TableModel.Query.GROUPS) {
      table.versions.put(
          read.version(),
          new Version(version.model(), version.operation(), read.call().startNanos()));
    }
    List<String> expected = version.model().computeAnswer(read.query());
    for (List<String> answer : read.answers()) {
      if (!answer.equals(expected)) {
        violations.add(
            new Violation(
                selectPromise(read, version.operation()),
                "%s; expected %s after %s".formatted(read, expected, version.operation())));
      }
    }
    if (read.outcomes().lacksHit()) {
      violations.add(new Violation(Promise.RESULT_CACHE, "the repeated query is no hit: " + read));
    }
  }

  private static Promise selectPromise(Event.ModelRead read, Operation operation) {
    if (read.isPast() || operation == Operation.UNDROP) {
      return Promise.UNDO;
    }
    return operation == Operation.RESTORE ? Promise.RESTORE : Promise.EXACT_ROWS;
  }

  /** The age is an upper bound, so a slow request cannot make an expiry seem premature. */
  private void checkExpiry(Version version, Event.Call call) {
    Duration age = Duration.ofNanos(call.endNanos() - version.retainedNanos());
    if (age.plus(CLOCK_TOLERANCE).compareTo(retention) < 0) {
      violations.add(
          new Violation(
              Promise.UNDO,
              "rows expired after at most %s; expected %s in %s".formatted(age, retention, call)));
    }
  }

  private TableState getTable(String name) {
    return tables.computeIfAbsent(name, _ -> new TableState());
  }
}
