package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.Event.Call;
import dev.trivet.benchmark.faults.Event.Failure;
import dev.trivet.benchmark.faults.Event.Fault;
import dev.trivet.benchmark.faults.FaultKind.Scope;
import dev.trivet.columnar.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The promises that depend on the faults: when a request must succeed, end or be refused. */
final class ServiceChecker {
  private static final Duration TIMEOUT_GRACE = Duration.ofSeconds(2);
  private static final Duration MAX_ERROR_DELAY = Duration.ofSeconds(5);

  private final boolean recordsFaults;
  private final List<Fault> faults;
  private final List<Event.Truncation> truncations;
  private final List<Event.Load> loads;
  private final List<Violation> violations = new ArrayList<>();

  private ServiceChecker(List<Event> events) {
    recordsFaults =
        History.selectEvents(events, Event.Start.class).stream()
            .allMatch(Event.Start::recordsFaults);
    faults = History.selectEvents(events, Fault.class);
    truncations = History.selectEvents(events, Event.Truncation.class);
    loads = History.selectEvents(events, Event.Load.class);
  }

  static List<Violation> checkCalls(List<Event> events) {
    ServiceChecker checker = new ServiceChecker(events);
    History.selectEvents(events, Event.Query.class).forEach(checker::checkQuery);
    checker.checkWrites();
    checker.checkRowChanges(History.selectEvents(events, Event.RowChange.class));
    History.selectEvents(events, Event.LedgerWrite.class).forEach(checker::checkLedgerWrite);
    History.selectEvents(events, Event.ModelWrite.class).stream()
        .filter(write -> !write.hasExpired())
        .forEach(write -> checker.checkWrite(write, write.operation(), List.of()));
    History.selectEvents(events, Event.ModelRead.class).forEach(checker::checkModelRead);
    events.stream().flatMap(ServiceChecker::streamCall).forEach(checker::checkInternalError);
    return checker.violations;
  }

  private static Stream<Call> streamCall(Event event) {
    return switch (event) {
      case Event.Write write -> Stream.of(write.call());
      case Event.Query query -> Stream.of(query.call());
      case Event.LedgerRead read -> Stream.of(read.call());
      case Event.ModelRead read -> Stream.of(read.call());
      default -> Stream.empty();
    };
  }

  /**
   * A coordinator in this JVM can still reply while a kill closes its services, which a killed
   * process cannot. So the reply to a call that overlaps that kill does not count.
   */
  private void checkInternalError(Call call) {
    if (call.hasFailedWith(SqlState.INTERNAL_ERROR.getCode())
        && findFaults(call).stream()
            .noneMatch(
                fault ->
                    isOwnCoordinator(fault, call)
                        && fault.kind().killsCoordinators()
                        && call.startNanos() <= fault.injectedNanos())) {
      report(Promise.NO_INTERNAL_ERROR, call, "expected no internal error");
    }
  }

  private void checkModelRead(Event.ModelRead read) {
    Failure error = read.call().error();
    if (error == null) {
      checkQuorum(read.call());
    } else if (!read.hasExpired()) {
      checkAvailability(read.call(), error, "a read of " + read.tableName());
    }
  }

  private void checkQuery(Event.Query query) {
    Call call = query.call();
    Failure error = call.error();
    Duration timeout = Duration.ofMillis(query.spec().timeoutMillis());
    long overrunNanos = checkTimeout(call, timeout);
    if (error == null) {
      checkQuorum(call);
    } else if (!error.isTimeout()
        || overrunNanos < 0
        || timeout.toMillis() == QuerySpec.FULL_TIMEOUT_MILLIS) {
      checkAvailability(call, error, query.spec());
      checkErrorMessage(call, error);
    }
  }

  /** Returns the nanoseconds by which the call exceeded {@code timeout}. */
  private long checkTimeout(Call call, Duration timeout) {
    long overrunNanos = call.endNanos() - call.startNanos() - timeout.toNanos();
    if (overrunNanos > TIMEOUT_GRACE.toNanos() && !mayHaveStalled(call)) {
      report(
          Promise.TIMEOUT, call, "outlived " + timeout + " by " + Duration.ofNanos(overrunNanos));
    }
    return overrunNanos;
  }

  private void checkLedgerWrite(Event.LedgerWrite write) {
    boolean hasTimedOut =
        write.commitNanos() != null
            && checkTimeout(write.call(), Duration.ofMillis(write.timeoutMillis())) >= 0;
    if (write.isAcknowledged()
        || !hasTimedOut
        || write.timeoutMillis() == QuerySpec.FULL_TIMEOUT_MILLIS) {
      checkWrite(write, "a change of fault_ledger", List.of());
    }
  }

  private void checkWrites() {
    List<Event.Write> truncatedTableWrites = new ArrayList<>(truncations);
    for (Event.Load load : loads) {
      if (load.spec().tables().contains(FaultTable.TRUNCATED)) {
        truncatedTableWrites.add(load);
        checkWrite(load, load.spec(), truncations);
      } else {
        checkWrite(load, load.spec(), List.of());
      }
    }
    truncations.forEach(truncation -> checkWrite(truncation, "TRUNCATE", truncatedTableWrites));
  }

  private void checkRowChanges(List<Event.RowChange> changes) {
    for (Event.RowChange change : changes) {
      checkWrite(
          change,
          "a change of " + change.table(),
          changes.stream()
              .filter(other -> other.table() == change.table() && other.part() == change.part())
              .toList());
    }
  }

  /** Only the concurrent commit of one of {@code conflictingWrites} justifies SQLSTATE 40001. */
  private void checkWrite(
      Event.Write write, Object request, List<? extends Event.Write> conflictingWrites) {
    Call call = write.call();
    Failure error = call.error();
    if (write.isAcknowledged()) {
      checkQuorum(call);
    } else if (error != null
        && (!error.isSerializationFailure()
            || conflictingWrites.stream().noneMatch(other -> other.mayHaveCommittedDuring(call)))) {
      checkAvailability(call, error, request);
    }
  }

  private void checkQuorum(Call call) {
    for (Fault fault : faults) {
      if (fault.injectedNanos() < call.startNanos()
          && call.endNanos() < fault.healingNanos()
          && (fault.kind().getScope() == Scope.TWO_COORDINATORS
              || (isOwnCoordinator(fault, call) && fault.kind().cutsQuorum()))) {
        report(Promise.QUORUM, call, "succeeded without a quorum");
      }
    }
  }

  private void checkAvailability(Call call, Failure error, Object request) {
    if (recordsFaults && findExcusingFaults(call, error).isEmpty()) {
      report(Promise.AVAILABILITY, call, request + " failed");
    }
  }

  /** A call that lasts into the next fault may fail because of that one, if it excuses errors. */
  private void checkErrorMessage(Call call, Failure error) {
    List<Fault> causes = findExcusingFaults(call, error);
    if (causes.isEmpty() || causes.getLast().kind().getScope() != Scope.TWO_WORKERS) {
      return;
    }
    Fault fault = causes.getLast();
    if (!error.message().contains("table \"fault_")
        || fault.nodeIds().stream().noneMatch(error.message()::contains)) {
      report(Promise.EXPLICIT_ERROR, call, "the error does not name the table and a lost node");
    }
    Duration delay =
        Duration.ofNanos(call.endNanos() - Math.max(call.startNanos(), fault.injectedNanos()));
    if (delay.compareTo(MAX_ERROR_DELAY) > 0) {
      report(
          Promise.EXPLICIT_ERROR,
          call,
          "the error came after " + delay + "; expected at most " + MAX_ERROR_DELAY);
    }
  }

  /** The timeout does not bind a coordinator that is itself stopped, or the wait to connect. */
  private boolean mayHaveStalled(Call call) {
    Failure error = call.error();
    if (call.coordinatorId() == null || !recordsFaults) {
      return error != null && (call.coordinatorId() == null || error.isConnectionError());
    }
    return findFaults(call).stream()
        .anyMatch(
            fault -> isOwnCoordinator(fault, call) && fault.kind() == FaultKind.FREEZE_COORDINATOR);
  }

  /** A coordinator's fault excuses no error about workers, which are healthy meanwhile. */
  private List<Fault> findExcusingFaults(Call call, Failure error) {
    return findFaults(call).stream()
        .filter(
            fault ->
                fault.kind().getScope().isOutage()
                    || overlapsAnotherFault(fault)
                    || (isOwnCoordinator(fault, call)
                        && fault.kind().disablesCoordinator()
                        && !error.blamesWorker()))
        .toList();
  }

  private boolean overlapsAnotherFault(Fault fault) {
    return faults.stream()
        .anyMatch(
            other ->
                !other.equals(fault)
                    && other.startNanos() < fault.healingNanos()
                    && fault.startNanos() < other.healingNanos());
  }

  private List<Fault> findFaults(Call call) {
    return faults.stream()
        .filter(
            fault ->
                fault.startNanos() <= call.endNanos()
                    && call.startNanos() <= fault.recoveredNanos())
        .toList();
  }

  private static boolean isOwnCoordinator(Fault fault, Call call) {
    return call.coordinatorId() != null && fault.nodeIds().contains(call.coordinatorId());
  }

  private void report(Promise promise, Call call, String description) {
    List<String> context =
        findFaults(call).stream()
            .map(fault -> fault.kind() + " " + fault.nodeIds().getFirst())
            .toList();
    violations.add(new Violation(promise, "during " + context + ", " + call + ": " + description));
  }
}
