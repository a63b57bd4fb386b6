package dev.trivet.coordinator.maintenance;

import static dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase.FOREIGN_WORKERS;
import static dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase.LOST_SINGLE_RECORD;
import static dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase.NO_UNKNOWN_COMMIT;
import static dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase.UNCOMPARED_RETIREMENT;
import static dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase.UNCOMPARED_WORKERS;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.LOST_REMOVAL;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.LOST_START;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.MISSED_REMOVAL;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.NO_GAP;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.POSSIBLE_SOURCE;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.POSSIBLY_LOST_REMOVAL;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.UNKNOWN_ENTRY;
import static dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase.UNVERIFIED_VERSION;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.KNOWS_MISSING_LOAD;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.NEWER_HISTORY;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.NO_LIVE_LOAD;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.NO_START;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.SINGLE_RECORD;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.UNKNOWN_LOAD;
import static dev.trivet.coordinator.maintenance.RestoreScenario.Trait.UNUSED_LOAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.trivet.catalog.Change;
import dev.trivet.coordinator.maintenance.RestoreDetector.CatalogCase;
import dev.trivet.coordinator.maintenance.RestoreDetector.CatalogVerdict;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerCase;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RestoreDetectorTest {
  /** The expected cases are in the order of the node ids. */
  static Stream<Arguments> listWorkerScenarios() {
    return Stream.of(
        argumentSet(
            "a drop that all recorded",
            new RestoreScenario("ab").confirmVersion(9, "ab").addReplies("ab", 9, UNUSED_LOAD),
            List.of(NO_GAP, NO_GAP)),
        argumentSet(
            "a new cluster",
            new RestoreScenario("ab").addReplies("ab", 0),
            List.of(MISSED_REMOVAL, MISSED_REMOVAL)),
        argumentSet(
            "a stored version without a confirmation",
            new RestoreScenario("ab").confirmVersion(9, "a").addReplies("ab", 9),
            List.of(NO_GAP, MISSED_REMOVAL)),
        argumentSet(
            "a newer history and an unknown load",
            new RestoreScenario("ab")
                .addReplies("a", 1, NEWER_HISTORY)
                .addReplies("b", 1, UNKNOWN_LOAD),
            List.of(UNKNOWN_ENTRY, UNKNOWN_ENTRY)),
        argumentSet(
            "all are restored to before a start",
            new RestoreScenario("ab").confirmStart(10).addReplies("ab", 1, UNUSED_LOAD, NO_START),
            List.of(LOST_START, LOST_START)),
        argumentSet(
            "two are restored to before a start, and rows are missing",
            new RestoreScenario("abcd")
                .confirmStart(10)
                .addReplies("ab", 1, UNUSED_LOAD, NO_START, NO_LIVE_LOAD)
                .addReplies("cd", 1, NO_LIVE_LOAD),
            List.of(LOST_START, LOST_START, MISSED_REMOVAL, MISSED_REMOVAL)),
        argumentSet(
            "b missed a start and a removal, and c is down",
            new RestoreScenario("abc")
                .confirmVersion(5, "abc")
                .confirmStart(10)
                .confirmVersion(11, "ac")
                .addReplies("a", 11)
                .addReplies("b", 5, UNUSED_LOAD, NO_START),
            List.of(NO_GAP, POSSIBLY_LOST_REMOVAL)),
        argumentSet(
            "b lost an earlier confirmation, and c is down",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .confirmStart(10)
                .confirmVersion(11, "ac")
                .addReplies("a", 11)
                .addReplies("b", 5, UNUSED_LOAD, NO_START),
            List.of(NO_GAP, LOST_START)),
        argumentSet(
            "b lost an earlier confirmation, and the others are empty",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .confirmStart(10)
                .confirmVersion(11, "ac")
                .addReplies("ac", 0, NO_START, NO_LIVE_LOAD)
                .addReplies("b", 5, UNUSED_LOAD, NO_START),
            List.of(UNVERIFIED_VERSION, LOST_START, UNVERIFIED_VERSION)),
        argumentSet(
            "all are restored to before a removal that one confirmed",
            new RestoreScenario("ab").confirmVersion(9, "a").addReplies("ab", 5, UNUSED_LOAD),
            List.of(LOST_REMOVAL, LOST_REMOVAL)),
        argumentSet(
            "one old disk beside two current ones",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .addReplies("ab", 9)
                .addReplies("c", 5, UNUSED_LOAD),
            List.of(NO_GAP, NO_GAP, MISSED_REMOVAL)),
        argumentSet(
            "b is restored without unused loads, and c is down",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .addReplies("a", 9)
                .addReplies("b", 5),
            List.of(NO_GAP, UNVERIFIED_VERSION)),
        argumentSet(
            "b is restored, and c has a substitute",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .addSubstitutes("c")
                .addReplies("a", 9)
                .addReplies("b", 5, UNUSED_LOAD),
            List.of(NO_GAP, POSSIBLY_LOST_REMOVAL)),
        argumentSet(
            "b missed a removal, and c has a substitute",
            new RestoreScenario("abc")
                .confirmVersion(9, "ac")
                .addSubstitutes("c")
                .addReplies("a", 9)
                .addReplies("b", 5, UNUSED_LOAD),
            List.of(NO_GAP, MISSED_REMOVAL)),
        argumentSet(
            "a removal that no worker recorded",
            new RestoreScenario("ab").confirmVersion(9, "").addReplies("ab", 5, UNUSED_LOAD),
            List.of(MISSED_REMOVAL, MISSED_REMOVAL)),
        argumentSet(
            "a missed removal, and missing rows that only b knew of",
            new RestoreScenario("ab")
                .confirmVersion(9, "")
                .addReplies("a", 5, UNUSED_LOAD, NO_LIVE_LOAD)
                .addReplies("b", 5, UNUSED_LOAD, NO_LIVE_LOAD, KNOWS_MISSING_LOAD),
            List.of(POSSIBLE_SOURCE, MISSED_REMOVAL)),
        argumentSet(
            "a restored disk that lists the missing load",
            new RestoreScenario("abc")
                .confirmVersion(9, "abc")
                .addReplies("ab", 9, NO_LIVE_LOAD)
                .addReplies("c", 5, UNUSED_LOAD, NO_LIVE_LOAD, KNOWS_MISSING_LOAD),
            List.of(NO_GAP, NO_GAP, POSSIBLE_SOURCE)),
        argumentSet(
            "a start after the last removal, and missing rows",
            new RestoreScenario("ab")
                .confirmVersion(9, "ab")
                .confirmStart(10)
                .addReplies("ab", 9, UNUSED_LOAD, NO_LIVE_LOAD),
            List.of(MISSED_REMOVAL, MISSED_REMOVAL)));
  }

  static Stream<Arguments> listCatalogScenarios() {
    return Stream.of(
        argumentSet(
            "two newer workers",
            new RestoreScenario("abc").addReplies("ab", 1, NEWER_HISTORY).addReplies("c", 1),
            FOREIGN_WORKERS),
        argumentSet(
            "two restored workers",
            new RestoreScenario("ab").confirmVersion(9, "ab").addReplies("ab", 5, UNUSED_LOAD),
            FOREIGN_WORKERS),
        argumentSet(
            "one newer worker",
            new RestoreScenario("abc").addReplies("a", 1, NEWER_HISTORY).addReplies("bc", 1),
            NO_UNKNOWN_COMMIT),
        argumentSet(
            "one newer worker with the only record",
            new RestoreScenario("abc").addReplies("a", 1, SINGLE_RECORD).addReplies("bc", 1),
            LOST_SINGLE_RECORD),
        argumentSet(
            "one newer and one absent worker",
            new RestoreScenario("abc").addReplies("a", 1, NEWER_HISTORY).addReplies("b", 1),
            UNCOMPARED_WORKERS),
        argumentSet(
            "two absent workers",
            new RestoreScenario("abcd").addReplies("ab", 1),
            UNCOMPARED_WORKERS),
        argumentSet(
            "two absent workers, one with a substitute",
            new RestoreScenario("abcd").addSubstitutes("d").addReplies("ab", 1),
            NO_UNKNOWN_COMMIT),
        argumentSet(
            "an uncompared retirement and one absent worker",
            new RestoreScenario("abc")
                .applyChange(new Change.MarkUncomparedRetirement())
                .addReplies("ab", 1),
            UNCOMPARED_RETIREMENT),
        argumentSet(
            "an uncompared retirement and no absent worker",
            new RestoreScenario("abc")
                .applyChange(new Change.MarkUncomparedRetirement())
                .addReplies("abc", 1),
            NO_UNKNOWN_COMMIT));
  }

  @ParameterizedTest
  @MethodSource("listWorkerScenarios")
  void classifiesWorkers(RestoreScenario scenario, List<WorkerCase> expected) {
    assertThat(scenario.createDetector().getWorkerCases().values())
        .containsExactlyElementsOf(expected);
  }

  @ParameterizedTest
  @MethodSource("listCatalogScenarios")
  void classifiesCatalog(RestoreScenario scenario, CatalogCase expected) {
    assertThat(scenario.createDetector().findCatalogCase()).isEqualTo(expected);
  }

  @Test
  void everyCaseHasAScenario() {
    assertThat(listWorkerScenarios().<Object>flatMap(row -> ((List<?>) row.get()[1]).stream()))
        .containsAll(List.of(WorkerCase.values()));
    assertThat(listCatalogScenarios().map(row -> row.get()[1]))
        .containsAll(List.of(CatalogCase.values()));
  }

  @Test
  void casesHaveTheDocumentedVerdicts() {
    assertThat(Stream.of(WorkerCase.values()).collect(Collectors.groupingBy(row -> row.verdict)))
        .isEqualTo(
            Map.of(
                WorkerVerdict.FOREIGN, List.of(UNKNOWN_ENTRY, LOST_START, LOST_REMOVAL),
                WorkerVerdict.SUSPECT, List.of(POSSIBLY_LOST_REMOVAL, POSSIBLE_SOURCE),
                WorkerVerdict.DEFERRED, List.of(UNVERIFIED_VERSION),
                WorkerVerdict.LAGGING, List.of(MISSED_REMOVAL),
                WorkerVerdict.CURRENT, List.of(NO_GAP)));
    assertThat(Stream.of(CatalogCase.values()).collect(Collectors.groupingBy(row -> row.verdict)))
        .isEqualTo(
            Map.of(
                CatalogVerdict.BEHIND, List.of(FOREIGN_WORKERS, LOST_SINGLE_RECORD),
                CatalogVerdict.UNDECIDED, List.of(UNCOMPARED_WORKERS, UNCOMPARED_RETIREMENT),
                CatalogVerdict.COMPLETE, List.of(NO_UNKNOWN_COMMIT)));
  }
}
