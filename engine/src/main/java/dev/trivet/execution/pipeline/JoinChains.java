package dev.trivet.execution.pipeline;

import dev.trivet.execution.join.ChainLink;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the joins of a fragment whose rows only the next join reads. See {@link ChainLink}. */
final class JoinChains {
  /** With fewer matches, the unmatched rows cost the next join more than removing them does. */
  private static final double MIN_MATCH_FRACTION = 0.6;

  private final FragmentAnalysis analysis;
  private final double minMatchFraction;
  private final Map<Integer, ChainLink> linksByJoinId = new HashMap<>();

  JoinChains(FragmentAnalysis analysis, RuntimeChoices choices) {
    this.analysis = analysis;
    minMatchFraction = choices.forces(Choice.LOOKUP_CHAINS) ? 0 : MIN_MATCH_FRACTION;
    for (Join consumer : Plans.findNodes(analysis.getRoot(), Join.class)) {
      if (choices.allows(Choice.LOOKUP_CHAINS) && !consumer.type().keepsUnmatchedLeft()) {
        consumer.keys().stream()
            .filter(key -> !key.nullSafe() && key.left().type().isLong())
            .findFirst()
            .ifPresent(key -> addLink(consumer, key));
      }
    }
  }

  /** Returns the link from {@code producer} to the next join, or null. */
  @Nullable ChainLink findLink(Join producer) {
    return linksByJoinId.get(producer.id());
  }

  private void addLink(Join consumer, JoinKey key) {
    List<PlanNode> path = new ArrayList<>(List.of(consumer.left()));
    if (consumer.left() instanceof PerBucket loop) {
      path.add(loop.input());
    }
    if (path.getLast() instanceof Join producer
        && !producer.isRemote()
        && path.stream().noneMatch(this::hasOtherReaders)) {
      List<OperatorProfiler> profilers =
          path.stream().map(analysis.getProfiler()::getOperator).toList();
      linksByJoinId.put(
          producer.id(),
          new ChainLink(
              producer.outputs().indexOf(key.left()),
              minMatchFraction,
              rowCount -> {
                profilers.forEach(profiler -> profiler.addRows(-rowCount));
                Choice.LOOKUP_CHAINS.recordUse();
              }));
    }
  }

  /** Returns whether a checkpoint stores the rows of {@code node}, or a top-N scores them. */
  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  private boolean hasOtherReaders(PlanNode node) {
    TopThreshold threshold = analysis.getThreshold();
    return analysis.findRanges(node) != null
        || (threshold != null
            && (node == threshold.bounds.source() || threshold.bounds.bounds().containsKey(node)));
  }
}
