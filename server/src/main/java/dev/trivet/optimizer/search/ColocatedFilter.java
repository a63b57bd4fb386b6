package dev.trivet.optimizer.search;

import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Routing.Owners;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a join whose build rows lie beside the scan that its probe rows come from. Its runtime
 * filter needs no broadcast, and drops rows before the stages between that scan and the join.
 */
final class ColocatedFilter {
  private ColocatedFilter() {}

  static boolean isAvailable(JoinProblem problem, Candidate probe, Candidate build) {
    if (problem.matchFraction() > RuntimeFilterPlacer.MAX_MATCH_FRACTION
        || problem.type().keepsUnmatchedLeft()
        || build.getTasks().owners() != Owners.SCAN_TASKS) {
      return false;
    }
    Candidate scan = findScan(probe);
    List<BitSet> scanKeys = scan == null ? List.of() : scan.distribution().keys();
    List<JoinProblem.Key> keys =
        problem.findPartitioningKeys(build.distribution(), JoinProblem.Side.BUILD);
    return !keys.isEmpty()
        && keys.size() == scanKeys.size()
        && IntStream.range(0, keys.size())
            .allMatch(
                index ->
                    !keys.get(index).nullSafe()
                        && keys.get(index).probe().equalIds().intersects(scanKeys.get(index)));
  }

  /** Returns the scan that feeds the open pipeline of {@code candidate}, or null. */
  private static @Nullable Candidate findScan(Candidate candidate) {
    if (candidate.sourceIds().isEmpty()) {
      return null;
    }
    return switch (candidate.step()) {
      case Step.Source(Scan _) -> candidate;
      case Step.Operator operator -> findScan(operator.input());
      case Step.Transfer transfer -> findScan(transfer.input());
      case Step.HashJoin join -> findScan(join.probe());
      default -> null;
    };
  }
}
