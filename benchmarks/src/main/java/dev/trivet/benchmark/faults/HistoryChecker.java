package dev.trivet.benchmark.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Tests a history against each {@link Promise}. It reads nothing but the history. */
public final class HistoryChecker {
  /**
   * What a history covers, and what it violates.
   *
   * @param maxRecoverySeconds the longest time from the end of a fault until all nodes were ready
   */
  public record Report(
      int faultCount,
      long acknowledgedLoadCount,
      long unknownLoadCount,
      long truncationCount,
      long rowChangeCount,
      long answerCount,
      long queryErrorCount,
      double maxRecoverySeconds,
      ModelCoverage modelCoverage,
      List<Violation> violations) {
    @Override
    public String toString() {
      return "%d faults, %d acknowledged loads, %d unknown outcomes, %d truncations, %d row changes, %d answers, %d query errors, %d violations, longest recovery %.1f s%s"
          .formatted(
              faultCount,
              acknowledgedLoadCount,
              unknownLoadCount,
              truncationCount,
              rowChangeCount,
              answerCount,
              queryErrorCount,
              violations.size(),
              maxRecoverySeconds,
              modelCoverage.equals(ModelCoverage.NONE) ? "" : "; " + modelCoverage);
    }
  }

  private HistoryChecker() {}

  public static Report checkFile(Path file) throws IOException {
    return checkEvents(History.readEvents(file));
  }

  static Report checkEvents(List<Event> events) {
    List<Event.Load> loads = History.selectEvents(events, Event.Load.class);
    List<Event.Query> queries = History.selectEvents(events, Event.Query.class);
    List<Event.Query> answers =
        queries.stream().filter(query -> query.call().error() == null).toList();
    List<Violation> violations = new ArrayList<>(AnswerChecker.checkAnswers(loads, answers));
    violations.addAll(LedgerChecker.checkReads(events));
    violations.addAll(ModelChecker.checkRequests(events));
    violations.addAll(ServiceChecker.checkCalls(events));
    History.selectEvents(events, Event.Residue.class)
        .forEach(
            residue -> violations.add(new Violation(residue.promise(), residue.description())));
    for (Event.ForeignFiles files : History.selectEvents(events, Event.ForeignFiles.class)) {
      for (String file : files.deletedFiles()) {
        violations.add(new Violation(Promise.FOREIGN_FILES, files.nodeId() + " deleted " + file));
      }
    }
    List<Event.Fault> faults = History.selectEvents(events, Event.Fault.class);
    return new Report(
        faults.size(),
        loads.stream().filter(Event.Load::isAcknowledged).count(),
        loads.stream().filter(load -> load.mayHaveCommitted() && !load.isAcknowledged()).count(),
        History.selectEvents(events, Event.Truncation.class).stream()
            .filter(Event.Write::isAcknowledged)
            .count(),
        History.selectEvents(events, Event.RowChange.class).stream()
            .filter(Event.Write::isAcknowledged)
            .count(),
        answers.size(),
        queries.size() - answers.size(),
        faults.stream()
                .mapToLong(fault -> fault.recoveredNanos() - fault.healingNanos())
                .max()
                .orElse(0)
            / 1e9,
        ModelCoverage.countRequests(events),
        violations);
  }
}
