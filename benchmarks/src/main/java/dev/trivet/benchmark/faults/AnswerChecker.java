package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.faults.QuerySpec.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The safety promises: what an answer may contain, whatever the faults. */
final class AnswerChecker {
  private record GroupKey(int branch, int loadId) {}

  private final Map<Integer, LoadSpec> specs = new TreeMap<>();

  /** For each load that may have committed, the earliest time at which it can have. */
  private final Map<Integer, Long> earliestCommitNanos = new HashMap<>();

  /** For each load that did commit, the time when a client first knew it. */
  private final Map<Integer, Long> latestCommitNanos = new HashMap<>();

  private final List<Violation> violations = new ArrayList<>();

  private AnswerChecker(List<Event.Load> loads, List<Event.Query> answers) {
    for (Event.Load load : loads) {
      int loadId = load.spec().loadId();
      specs.put(loadId, load.spec());
      if (load.commitNanos() != null && load.mayHaveCommitted()) {
        earliestCommitNanos.merge(loadId, load.commitNanos(), Math::min);
      }
      if (load.isAcknowledged()) {
        latestCommitNanos.merge(loadId, load.call().endNanos(), Math::min);
      }
    }
    for (Event.Query answer : answers) {
      for (Group group : answer.groups()) {
        if (mayBeVisible(group.loadId(), answer)) {
          latestCommitNanos.merge(group.loadId(), answer.call().endNanos(), Math::min);
        }
      }
    }
  }

  static List<Violation> checkAnswers(List<Event.Load> loads, List<Event.Query> answers) {
    AnswerChecker checker = new AnswerChecker(loads, answers);
    answers.forEach(checker::checkAnswer);
    return checker.violations;
  }

  private void checkAnswer(Event.Query answer) {
    Set<Integer> seenIds = new TreeSet<>();
    Set<GroupKey> seenGroups = new HashSet<>();
    for (Group group : answer.groups()) {
      LoadSpec load = specs.get(group.loadId());
      if (load == null || !mayBeVisible(group.loadId(), answer)) {
        report(Promise.NO_UNCOMMITTED_READ, answer, "saw " + group);
        continue;
      }
      seenIds.add(group.loadId());
      Group expected = answer.spec().computeGroup(group.branch(), load);
      if (!seenGroups.add(new GroupKey(group.branch(), group.loadId()))) {
        report(Promise.EXACT_ROWS, answer, "got a second row for " + group);
      } else if (!group.equals(expected)) {
        report(Promise.EXACT_ROWS, answer, "got " + group + "; expected " + expected);
      }
    }
    for (int branch = 0; branch < answer.spec().branches().size(); branch++) {
      checkBranch(answer, branch, seenIds, seenGroups);
    }
  }

  private void checkBranch(
      Event.Query answer, int branch, Set<Integer> seenIds, Set<GroupKey> seenGroups) {
    long snapshotNanos =
        seenIds.stream().mapToLong(id -> earliestCommitNanos.getOrDefault(id, 0L)).max().orElse(0);
    int replacementId =
        specs.values().stream()
            .filter(load -> load.tables().contains(FaultTable.REPLACED))
            .map(LoadSpec::loadId)
            .filter(seenIds::contains)
            .reduce(0, Math::max);
    List<FaultTable> tables = answer.spec().branches().get(branch);
    for (LoadSpec load : specs.values()) {
      int loadId = load.loadId();
      boolean isInTables =
          load.tables().containsAll(tables)
              && (!tables.contains(FaultTable.REPLACED) || loadId == replacementId);
      if (isInTables == seenGroups.contains(new GroupKey(branch, loadId))) {
        continue;
      }
      long commitNanos = latestCommitNanos.getOrDefault(loadId, Long.MAX_VALUE);
      String subject = "branch %d %s ".formatted(branch, tables);
      if (!isInTables) {
        report(Promise.ONE_SNAPSHOT, answer, subject + "has rows of " + load);
      } else if (commitNanos < answer.call().startNanos()) {
        report(Promise.DURABILITY, answer, subject + "lacks the committed " + load);
      } else if (seenIds.contains(loadId) || commitNanos < snapshotNanos) {
        report(Promise.ONE_SNAPSHOT, answer, subject + "lacks the snapshot's " + load);
      }
    }
  }

  private boolean mayBeVisible(int loadId, Event.Query answer) {
    return earliestCommitNanos.getOrDefault(loadId, Long.MAX_VALUE) < answer.call().endNanos();
  }

  private void report(Promise promise, Event.Query answer, String description) {
    violations.add(new Violation(promise, description + " in " + answer.call()));
  }
}
