package dev.trivet.benchmark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.faults.Event.Call;
import dev.trivet.benchmark.faults.Event.Failure;
import dev.trivet.benchmark.faults.QuerySpec.Group;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Hand-written histories, with times in seconds. */
class HistoryCheckerTest {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final Failure UNKNOWN = new Failure("08007", "the outcome is unknown");
  private static final Failure REFUSED = new Failure("57P03", "no quorum");
  private static final Failure CONFLICT = new Failure("40001", "a concurrent commit");
  private static final LoadSpec FIRST = createLoad(1);
  private static final LoadSpec SECOND = createLoad(2);
  private static final QuerySpec QUERY =
      new QuerySpec(
          List.of(List.of(FaultTable.HASHED), List.of(FaultTable.LINKED, FaultTable.HASHED)),
          true,
          QuerySpec.FULL_TIMEOUT_MILLIS,
          Map.of());
  private static final Group SCAN = QUERY.computeGroup(0, FIRST);
  private static final Group JOIN = QUERY.computeGroup(1, FIRST);

  @Test
  void concurrentLoadMayBeSeenOrNot() {
    assertViolates(
        List.of(), commitLoad(FIRST, 1, 9, null), answerQuery(2, 3), answerQuery(4, 5, SCAN, JOIN));
  }

  @Test
  void changedOrRepeatedRowsAreFound() {
    Event load = commitLoad(FIRST, 1, 2, null);
    Group changed = new Group(0, 1, SCAN.rowCount(), SCAN.checksum() + 1);
    assertViolates(List.of(Promise.EXACT_ROWS), load, answerQuery(3, 4, changed, JOIN));
    assertViolates(List.of(Promise.EXACT_ROWS), load, answerQuery(3, 4, SCAN.merge(SCAN), JOIN));
    assertViolates(List.of(Promise.EXACT_ROWS), load, answerQuery(3, 4, SCAN, SCAN, JOIN));
  }

  @Test
  void loadThatWasAcknowledgedOrSeenMustStayVisible() {
    assertViolates(List.of(Promise.DURABILITY), commitLoad(FIRST, 1, 2, null), answerQuery(3, 4));
    assertViolates(
        List.of(Promise.DURABILITY),
        injectFault(FaultKind.KILL_COORDINATOR, "coordinator-0", 1, 2),
        commitLoad(FIRST, 1, 2, UNKNOWN),
        answerQuery(3, 4, SCAN, JOIN),
        answerQuery(5, 6));
  }

  @Test
  void snapshotCoversAllTablesAndAllEarlierLoads() {
    assertViolates(
        List.of(Promise.ONE_SNAPSHOT), commitLoad(FIRST, 1, 9, null), answerQuery(2, 3, SCAN));
    assertViolates(
        List.of(Promise.ONE_SNAPSHOT),
        commitLoad(SECOND, 2, 3, null),
        commitLoad(FIRST, 4, 5, null),
        answerQuery(1, 6, SCAN, JOIN));
  }

  @Test
  void loadIsInvisibleBeforeItsCommitAndAfterARollback() {
    Event answer = answerQuery(2, 3, SCAN, JOIN);
    assertViolates(List.of(Promise.NO_UNCOMMITTED_READ), commitLoad(FIRST, 4, 5, null), answer);
    assertViolates(
        List.of(Promise.NO_UNCOMMITTED_READ),
        new Event.Load(FIRST, createCall(0, 1, null), null),
        answer);
  }

  @Test
  void onlyAnOutageOrTheClientsOwnCoordinatorExcusesAnError() {
    Event load = commitLoad(FIRST, 2, 3, REFUSED);
    List<Promise> expected = List.of(Promise.AVAILABILITY);
    assertViolates(expected, load, injectFault(FaultKind.KILL_WORKER, "worker-0", 1, 9));
    assertViolates(expected, load, injectFault(FaultKind.KILL_COORDINATOR, "coordinator-1", 1, 9));
    assertViolates(List.of(), load, injectFault(FaultKind.POWER_LOSS, "worker-0", 1, 9));
  }

  @Test
  void lateAnswersAndAnswersWithoutAQuorumAreFound() {
    assertViolates(List.of(Promise.TIMEOUT), answerQuery(0, 63));
    assertViolates(
        List.of(Promise.QUORUM),
        injectFault(FaultKind.PARTITION_COORDINATOR, "coordinator-0", 1, 9),
        answerQuery(2, 3));
  }

  @Test
  void coordinatorThatIsCutOffMustNotBlameWorkers() {
    Event fault = injectFault(FaultKind.PARTITION_COORDINATOR, "coordinator-0", 1, 9);
    Failure blame = new Failure("57P03", "no worker is up");
    assertViolates(List.of(), fault, new Event.Query(QUERY, createCall(2, 3, REFUSED), List.of()));
    assertViolates(
        List.of(Promise.AVAILABILITY),
        fault,
        new Event.Query(QUERY, createCall(2, 3, blame), List.of()));
  }

  @Test
  void lossOfBothReplicasMustBeNamed() {
    assertViolates(
        List.of(Promise.EXPLICIT_ERROR),
        injectFault(FaultKind.KILL_TWO_WORKERS, "worker-0", 1, 9),
        new Event.Query(QUERY, createCall(2, 3, REFUSED), List.of()));
  }

  @Test
  void onlyAnOutageAfterTheLossOfBothReplicasExcusesAnotherError() {
    Event loss = injectFault(FaultKind.KILL_TWO_WORKERS, "worker-0", 1, 3);
    Event query = new Event.Query(QUERY, createCall(2, 5, REFUSED), List.of());
    assertViolates(
        List.of(), loss, injectFault(FaultKind.POWER_LOSS_AND_EMPTY_DISK, "worker-1", 4, 9), query);
    assertViolates(
        List.of(Promise.EXPLICIT_ERROR),
        loss,
        injectFault(FaultKind.PARTITION_WORKER, "worker-1", 4, 9),
        query);
  }

  @Test
  void lossOfBothReplicasMustBeReportedWithinSeconds() {
    Event fault = injectFault(FaultKind.KILL_TWO_WORKERS, "worker-0", 1, 20);
    Failure named = new Failure("58000", "table \"fault_appended\" is stored only on worker-0");
    assertViolates(List.of(), fault, new Event.Query(QUERY, createCall(0, 6, named), List.of()));
    assertViolates(
        List.of(Promise.EXPLICIT_ERROR),
        fault,
        new Event.Query(QUERY, createCall(2, 8, named), List.of()));
  }

  @Test
  void truncationMayNeitherLoseNorDuplicateRows() {
    QuerySpec union =
        new QuerySpec(
            List.of(List.of(FaultTable.TRUNCATED)), true, QuerySpec.FULL_TIMEOUT_MILLIS, Map.of());
    Group rows = union.computeGroup(0, FIRST);
    Map.of(
            List.of(rows), List.<Promise>of(),
            List.<Group>of(), List.of(Promise.DURABILITY),
            List.of(rows.merge(rows)), List.of(Promise.EXACT_ROWS))
        .forEach(
            (groups, expected) ->
                assertViolates(
                    expected,
                    commitLoad(FIRST, 2, 3, null),
                    commitTruncation(1, 4, null),
                    new Event.Query(union, createCall(5, 6, null), groups)));
  }

  @Test
  void eitherSideOfAConcurrentTruncationMayFailToSerialize() {
    assertViolates(List.of(), commitLoad(FIRST, 2, 3, null), commitTruncation(1, 4, CONFLICT));
    assertViolates(List.of(), commitLoad(FIRST, 1, 4, CONFLICT), commitTruncation(2, 3, null));
    assertViolates(
        List.of(),
        injectFault(FaultKind.KILL_COORDINATOR, "coordinator-0", 1, 2),
        commitTruncation(1, 2, UNKNOWN),
        commitTruncation(3, 4, CONFLICT));
  }

  @Test
  void serializationFailureRequiresAConcurrentCommitToTheTruncatedTable() {
    List<Promise> expected = List.of(Promise.AVAILABILITY);
    Event truncation = commitTruncation(3, 6, CONFLICT);
    assertViolates(expected, truncation, commitLoad(FIRST, 1, 2, null));
    assertViolates(expected, truncation, commitLoad(FIRST, 7, 8, null));
    assertViolates(expected, truncation, commitLoad(FIRST, 4, 5, CONFLICT));
    assertViolates(expected, commitTruncation(3, 6, REFUSED), commitLoad(FIRST, 4, 5, null));
    LoadSpec otherTable =
        new LoadSpec(
            1, 10, List.of(FaultTable.HASHED), LoadSpec.Method.COPY, LoadSpec.End.COMMIT, false);
    assertViolates(expected, truncation, commitLoad(otherTable, 4, 5, null));
    assertViolates(expected, commitTruncation(4, 5, null), commitLoad(otherTable, 3, 6, CONFLICT));
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "CORRUPT_TEMPORARY_FILES",
        "WORKER_DISK_OF_OTHER_CLUSTER",
        "WORKER_DISK_OF_OTHER_HISTORY"
      })
  void wrongFilesOnOneWorkerExcuseNeitherAnErrorNorAWrongRow(FaultKind kind) {
    Event fault = injectFault(kind, "worker-0", 1, 9);
    Failure error = new Failure("58030", "wrong checksum");
    assertViolates(
        List.of(Promise.AVAILABILITY),
        fault,
        new Event.Query(QUERY, createCall(2, 3, error), List.of()));
    assertViolates(
        List.of(Promise.EXACT_ROWS),
        fault,
        commitLoad(FIRST, 1, 2, null),
        answerQuery(3, 4, SCAN.merge(SCAN), JOIN));
  }

  @Test
  void foreignFilesMustNotBeDeleted() {
    assertViolates(List.of(), new Event.ForeignFiles("worker-0", 2, List.of()));
    assertViolates(
        List.of(Promise.FOREIGN_FILES),
        new Event.ForeignFiles("worker-0", 2, List.of("loads/3-1-0of1.data")));
  }

  private static void assertViolates(List<Promise> expected, Event... events) {
    assertThat(
            HistoryChecker.checkEvents(List.of(events)).violations().stream()
                .map(Violation::promise)
                .distinct())
        .containsExactlyElementsOf(expected);
  }

  private static LoadSpec createLoad(int loadId) {
    return new LoadSpec(
        loadId, 10, FaultTable.APPENDED, LoadSpec.Method.COPY, LoadSpec.End.COMMIT, false);
  }

  private static Event commitLoad(LoadSpec load, int start, int end, Failure error) {
    return new Event.Load(load, createCall(start, end, error), start * NANOS_PER_SECOND);
  }

  private static Event commitTruncation(int start, int end, Failure error) {
    return new Event.Truncation(
        "READ COMMITTED", createCall(start, end, error), start * NANOS_PER_SECOND);
  }

  private static Event answerQuery(int start, int end, Group... groups) {
    return new Event.Query(QUERY, createCall(start, end, null), List.of(groups));
  }

  private static Event injectFault(FaultKind kind, String nodeId, int start, int end) {
    return new Event.Fault(
        kind,
        List.of(nodeId),
        start * NANOS_PER_SECOND,
        start * NANOS_PER_SECOND,
        end * NANOS_PER_SECOND,
        end * NANOS_PER_SECOND);
  }

  private static Call createCall(int start, int end, Failure error) {
    return new Call(
        "client", "coordinator-0", start * NANOS_PER_SECOND, end * NANOS_PER_SECOND, error);
  }
}
