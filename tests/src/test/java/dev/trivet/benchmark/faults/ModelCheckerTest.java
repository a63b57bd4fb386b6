package dev.trivet.benchmark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.faults.Event.Call;
import dev.trivet.benchmark.faults.Event.Failure;
import dev.trivet.benchmark.faults.TableModel.Operation;
import dev.trivet.benchmark.faults.TableModel.Query;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelCheckerTest {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final CacheOutcomes HIT = new CacheOutcomes("miss", "hit");
  private static final TableModel APPENDED =
      TableModel.EMPTY.applyOperation(Operation.APPEND, 1, TableModel.EMPTY);
  private static final TableModel UPDATED =
      APPENDED.applyOperation(Operation.UPDATE, 2, TableModel.EMPTY);

  @Test
  void staleAnswerOfAnyQueryIsFound() {
    for (Query query : Query.values()) {
      Event update = createWrite(Operation.UPDATE, 2, 3, null);
      assertViolations(List.of(), update, createRead(2, query, UPDATED, HIT));
      assertViolations(List.of(Promise.EXACT_ROWS), update, createRead(2, query, APPENDED, HIT));
    }
  }

  @Test
  void repeatedQueryMustBeAHitUnlessItsOutcomeIsUnknown() {
    assertViolations(List.of(), createRead(1, Query.TOP_ROWS, APPENDED, CacheOutcomes.UNKNOWN));
    for (String outcome : List.of("miss", CacheOutcomes.BYPASS)) {
      assertViolations(
          List.of(Promise.RESULT_CACHE),
          createRead(1, Query.TOP_ROWS, APPENDED, new CacheOutcomes(outcome, outcome)));
    }
  }

  @Test
  void pastReadMustHaveTheRowsOfItsVersion() {
    Event update = createWrite(Operation.UPDATE, 2, 3, null);
    assertViolations(List.of(), update, createPastRead(4, List.of(APPENDED), null));
    assertViolations(List.of(Promise.UNDO), update, createPastRead(4, List.of(UPDATED), null));
  }

  @Test
  void rowsMayExpireOnlyAfterTheRetentionEvenOnAFullDisk() {
    Failure expired = new Failure("72000", "no longer retained");
    assertViolations(List.of(), createPastRead(12, List.of(), expired));
    assertViolations(List.of(Promise.UNDO), createPastRead(9, List.of(), expired));
    assertViolations(
        List.of(Promise.UNDO),
        createPastRead(9, List.of(), expired),
        new Event.Fault(FaultKind.FULL_DISK, List.of("worker-0"), 0, 0, 0, 3 * NANOS_PER_SECOND));

    Event drop = createWrite(Operation.DROP, 2, 20, null);
    for (Failure error :
        List.of(
            new Failure("42P01", "no dropped table"),
            new Failure("40001", "dropped table 5 was released"))) {
      assertViolations(List.of(), drop, createWrite(Operation.UNDROP, 3, 30, error));
      assertViolations(List.of(Promise.UNDO), drop, createWrite(Operation.UNDROP, 3, 25, error));
    }
  }

  @Test
  void restoredTableMustHaveTheRowsOfTheBackup() {
    for (TableModel answer : List.of(APPENDED, TableModel.EMPTY)) {
      assertViolations(
          answer.equals(APPENDED) ? List.of() : List.of(Promise.RESTORE),
          createWrite(Operation.BACKUP, 2, 3, null),
          createWrite(Operation.TRUNCATE, 3, 4, null),
          createWrite(Operation.DROP, 4, 5, null),
          createWrite(Operation.RESTORE, 5, 6, null),
          createRead(5, Query.GROUPS, answer, HIT));
    }
  }

  @Test
  void outageExcusesNoInternalError() {
    Event outage =
        new Event.Fault(
            FaultKind.POWER_LOSS, List.of("coordinator-0"), 0, 0, 0, 9 * NANOS_PER_SECOND);
    assertViolations(
        List.of(), outage, createWrite(Operation.UPDATE, 2, 3, new Failure("57P03", "no quorum")));
    assertViolations(
        List.of(Promise.NO_INTERNAL_ERROR),
        outage,
        createWrite(Operation.UPDATE, 2, 3, new Failure("XX000", "internal error")));
  }

  /** Checks {@code events} under a retention of 10 s, after version 1 was read at second 2. */
  private static void assertViolations(List<Promise> expected, Event... events) {
    List<Event> history =
        new ArrayList<>(
            List.of(
                new Event.RetentionChange(10_000),
                createWrite(Operation.CREATE, 0, 0, null),
                createWrite(Operation.APPEND, 1, 1, null),
                createRead(1, Query.GROUPS, APPENDED, HIT)));
    history.addAll(List.of(events));
    assertThat(HistoryChecker.checkEvents(history).violations())
        .extracting(Violation::promise)
        .containsExactlyElementsOf(expected);
  }

  private static Event createWrite(Operation operation, int version, int second, Failure error) {
    return new Event.ModelWrite(
        "t", operation, version, createCall(second, error), second * NANOS_PER_SECOND);
  }

  private static Event createRead(
      int version, Query query, TableModel answer, CacheOutcomes outcomes) {
    return new Event.ModelRead(
        "t",
        version,
        query,
        false,
        createCall(2 * version, null),
        List.of(answer.computeAnswer(query)),
        outcomes);
  }

  private static Event createPastRead(int second, List<TableModel> answers, Failure error) {
    return new Event.ModelRead(
        "t",
        1,
        Query.GROUPS,
        true,
        createCall(second, error),
        answers.stream().map(answer -> answer.computeAnswer(Query.GROUPS)).toList(),
        CacheOutcomes.UNKNOWN);
  }

  private static Call createCall(int second, Failure error) {
    return new Call(
        "client", "coordinator-0", second * NANOS_PER_SECOND, second * NANOS_PER_SECOND + 1, error);
  }
}
