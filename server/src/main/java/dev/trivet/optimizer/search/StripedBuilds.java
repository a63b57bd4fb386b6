package dev.trivet.optimizer.search;

import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Switches the exchanges that partition a lookup's build side from hashing to {@link KeyStripes}.
 */
final class StripedBuilds {
  private StripedBuilds() {}

  /** Returns the domains by which to stripe {@code keys}, or none if that is impossible. */
  static List<Domain> findDomains(
      SearchContext context, JoinProblem problem, List<JoinProblem.Key> keys) {
    // The local key replaces all keys, each of which is then found by its probe column.
    if (!context.settings().allows(Optimization.STRIPED_KEYS)
        || keys.stream().map(key -> key.probe().column()).distinct().count()
            < problem.keys().size()) {
      return List.of();
    }
    JoinGraph graph = problem.estimator().getGraph();
    List<Domain> domains = new ArrayList<>();
    for (JoinProblem.Key key : keys) {
      if (!(key.build().definition() instanceof Column column)
          || !areOrderedLongs(List.of(column, key.probe().column()))) {
        return List.of();
      }
      PlanNode input = graph.getNodes(graph.getMask(column)).getFirst();
      if (!input.outputs().contains(column)) {
        return List.of();
      }
      domains.add(context.estimator().deriveField(column, input).domain());
    }
    return KeyStripes.supportsDomains(domains) ? domains : List.of();
  }

  /**
   * Returns {@code candidate} with each exchange that determines its partitioning striped. Returns
   * null if stored rows or hot keys determine a part of it.
   */
  static @Nullable Candidate tryStripe(Candidate candidate, List<Domain> domains) {
    Step step =
        switch (candidate.step()) {
          case Step.Transfer(Candidate input, Routing.Hash hash)
              when hash.owners() == Routing.Owners.HASH_TASKS
                  && hash.hotKeyHashes().isEmpty()
                  && hash.keys().size() == domains.size()
                  && areOrderedLongs(hash.keys()) ->
              new Step.Transfer(input, hash.withStripes(domains));
          case Step.Operator operator -> {
            Candidate input = tryStripe(operator.input(), domains);
            yield input == null
                ? null
                : new Step.Operator(input, operator.factory(), operator.perBucket());
          }
          case Step.HashJoin join -> tryStripeJoin(join, domains);
          default -> null;
        };
    return step == null
        ? null
        : new Candidate(
            step,
            candidate.size(),
            candidate.distribution(),
            candidate.cost(),
            candidate.sourceIds());
  }

  private static @Nullable Step tryStripeJoin(Step.HashJoin join, List<Domain> domains) {
    Candidate probe = tryStripe(join.probe(), domains);
    Candidate build =
        join.build().step() instanceof Step.Transfer(Candidate _, Routing.Broadcast _)
            ? join.build()
            : tryStripe(join.build(), domains);
    return probe == null || build == null
        ? null
        : new Step.HashJoin(
            join.problem(),
            probe,
            build,
            join.perBucket(),
            join.globalFilter(),
            join.maxResidentBytes());
  }

  private static boolean areOrderedLongs(List<Column> columns) {
    return columns.stream().allMatch(column -> column.type().isOrderedLong());
  }
}
