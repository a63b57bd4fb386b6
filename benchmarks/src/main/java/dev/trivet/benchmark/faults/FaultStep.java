package dev.trivet.benchmark.faults;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One fault of a schedule.
 *
 * @param pause the healthy time before it
 * @param duration the least time for which it lasts
 * @param awaitsClients whether it also lasts until each client has finished a request that began
 *     during it, so that healing cannot hide a recovery that does not work
 */
record FaultStep(
    FaultKind kind,
    List<String> nodeIds,
    Duration pause,
    Duration duration,
    boolean awaitsClients) {
  /** These destroy no file, so no pair exceeds what two copies survive. */
  private static final List<FaultKind> SECOND_KINDS =
      List.of(
          FaultKind.KILL_WORKER,
          FaultKind.FREEZE_WORKER,
          FaultKind.PARTITION_WORKER,
          FaultKind.KILL_COORDINATOR,
          FaultKind.FREEZE_COORDINATOR,
          FaultKind.PARTITION_COORDINATOR);

  /** Deals the kinds from a shuffled list, so that a long schedule has all of them. */
  static List<FaultStep> generateSchedule(
      FaultTarget target, List<FaultKind> kinds, int count, RandomGenerator random) {
    List<FaultStep> steps = new ArrayList<>();
    List<FaultKind> remaining = new ArrayList<>();
    boolean flipsByte = false;
    for (int index = 0; index < count; index++) {
      if (remaining.isEmpty()) {
        remaining.addAll(kinds);
        Collections.shuffle(remaining, random);
      }
      FaultStep step = generate(target, remaining.removeLast(), random);
      steps.add(flipsByte ? steps.size() - 1 : steps.size(), step);
      if (step.kind == FaultKind.FLIPPED_BYTE && !flipsByte) {
        flipsByte = true;
        kinds = kinds.size() == 1 ? kinds : kinds.stream().filter(k -> k != step.kind).toList();
      }
    }
    return steps;
  }

  /** Pairs each fault of a schedule with a kill, freeze or partition of another node. */
  static List<List<FaultStep>> generatePairs(
      FaultTarget target, List<FaultKind> kinds, int pairCount, RandomGenerator random) {
    List<FaultKind> firstKinds = kinds.stream().filter(FaultKind::canOverlap).toList();
    if (firstKinds.isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "none of the kinds " + kinds + " can overlap another fault");
    }
    List<List<FaultStep>> pairs = new ArrayList<>();
    for (FaultStep first : generateSchedule(target, firstKinds, pairCount, random)) {
      FaultStep second;
      do {
        second = generate(target, Choices.choose(SECOND_KINDS, random), random);
      } while (second.nodeIds.equals(first.nodeIds));
      pairs.add(List.of(first, second));
    }
    return pairs;
  }

  private static FaultStep generate(FaultTarget target, FaultKind kind, RandomGenerator random) {
    List<String> workerIds = new ArrayList<>(target.getWorkerIds());
    List<String> coordinatorIds = new ArrayList<>(target.getCoordinatorIds());
    Collections.shuffle(workerIds, random);
    Collections.shuffle(coordinatorIds, random);
    List<String> nodeIds =
        switch (kind.getScope()) {
          case WORKER -> workerIds.subList(0, 1);
          case COORDINATOR -> coordinatorIds.subList(0, 1);
          case TWO_WORKERS -> workerIds.subList(0, 2);
          case TWO_COORDINATORS -> coordinatorIds.subList(0, 2);
          case ALL_NODES -> {
            workerIds.addAll(coordinatorIds);
            yield workerIds;
          }
        };
    boolean isBrief = random.nextInt(4) == 0;
    long maxMillis = isBrief ? 200 : 2 * target.getFailureTimeout().toMillis();
    // The clients of a frozen coordinator cannot make progress.
    boolean awaitsClients = !isBrief && kind != FaultKind.FREEZE_COORDINATOR;
    return new FaultStep(
        kind,
        List.copyOf(nodeIds),
        Duration.ofMillis(random.nextInt(1500)),
        Duration.ofMillis(random.nextLong(maxMillis)),
        awaitsClients);
  }
}
