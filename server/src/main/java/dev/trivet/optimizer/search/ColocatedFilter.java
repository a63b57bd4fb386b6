package dev.trivet.optimizer.search;

import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Routing.Owners;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a join whose build rows lie beside the scan that its probe rows come from. Its runtime
 * filter needs no broadcast, and drops rows before the exchanges between that scan and the join.
 */
final class ColocatedFilter {
  private ColocatedFilter() {}

  static boolean isAvailable(JoinTask task, Candidate probe, Candidate build) {
    if (task.matchFraction() > RuntimeFilterPlacer.MAX_MATCH_FRACTION
        || task.type().keepsUnmatchedLeft()
        || !(probe.step() instanceof Step.Transfer)
        || build.getLanes().owners() != Owners.SCAN_LANES) {
      return false;
    }
    Candidate scan = findScan(probe);
    List<BitSet> scanKeys = scan == null ? List.of() : scan.distribution().keys();
    List<JoinTask.Key> keys = task.findPartitioningKeys(build.distribution(), JoinTask.Side.BUILD);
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
