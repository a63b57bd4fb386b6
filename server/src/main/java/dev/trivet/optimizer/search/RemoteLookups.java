package dev.trivet.optimizer.search;

import dev.trivet.columnar.Domain;
import dev.trivet.execution.remote.LookupSpec;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.LookupCost;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The candidates of one join whose probe rows stay, while their keys and payloads travel. */
final class RemoteLookups {
  /** With fewer rows for each pair of tasks, a repartition shares its messages in two hops. */
  private static final double MIN_REQUEST_KEY_COUNT = 512;

  /** The distinct count of a unique key is estimated within this factor. */
  private static final double MIN_DISTINCT_FRACTION = 0.9;

  private static final double MAX_PAYLOAD_BITS = 512;

  private final SearchContext context;
  private final CostModel model;
  private final JoinProblem problem;
  private final LookupCost.Rows rows;
  private final List<Candidate> candidates = new ArrayList<>();

  private RemoteLookups(SearchContext context, JoinProblem problem, LookupCost.Rows rows) {
    this.context = context;
    this.problem = problem;
    this.rows = rows;
    model = context.model();
  }

  static List<Candidate> listCandidates(
      SearchContext context,
      JoinProblem problem,
      JoinExchanges exchanges,
      Frontier probes,
      Frontier builds) {
    LookupCost.Rows rows =
        findLookupRows(context, problem, probes.getFastest().size(), builds.getFastest().size());
    if (rows == null) {
      return List.of();
    }
    RemoteLookups lookups = new RemoteLookups(context, problem, rows);
    builds.getCandidates().forEach(build -> lookups.addCandidates(probes, build));
    if (lookups.candidates.isEmpty()) {
      Tasks owners = context.model().getHashTasks();
      for (Candidate build : builds.getExchangeSources()) {
        lookups.addCandidates(
            probes, exchanges.repartition(build, JoinProblem.Side.BUILD, problem.keys(), owners));
      }
    }
    return lookups.candidates;
  }

  /** Returns null if the join cannot be a remote lookup, or clearly should not. */
  private static LookupCost.@Nullable Rows findLookupRows(
      SearchContext context, JoinProblem problem, RowSize probe, RowSize build) {
    int taskCount = context.model().getHashTasks().taskCount();
    boolean mayWin =
        probe.rowCount() >= MIN_REQUEST_KEY_COUNT * taskCount * taskCount
            // Replicating such a build side sends less than one bit for each probe row.
            && build.getEncodedBytes() * taskCount * Byte.SIZE >= probe.rowCount();
    if (!(mayWin || context.settings().forces(Optimization.REMOTE_LOOKUPS))
        || !context.settings().allows(Optimization.REMOTE_LOOKUPS)
        || !Routing.hasFullMesh(taskCount, context.model().getLaneCount())
        || !hasLookupCondition(problem)) {
      return null;
    }
    Set<Column> usedColumns = new LinkedHashSet<>(problem.outputs());
    problem.residual().forEach(conjunct -> usedColumns.addAll(Expressions.findColumns(conjunct)));
    for (JoinProblem.Key key : problem.keys()) {
      usedColumns.remove(key.probe().column());
      if (LookupSpec.canReplaceBuildKey(
          problem.type(), key.probe().column(), key.build().column())) {
        usedColumns.remove(key.build().column());
      }
    }
    List<Column> pending = new ArrayList<>();
    List<Column> payload = new ArrayList<>();
    for (Column column : usedColumns) {
      long mask = problem.estimator().getInputMask(column);
      ((mask & problem.probeMask()) != 0 ? pending : payload).add(column);
    }
    List<Column> keys = problem.keys().stream().map(key -> key.probe().column()).toList();
    LookupCost.Rows rows =
        new LookupCost.Rows(
            estimateSize(problem, pending, probe),
            estimateSize(problem, keys, probe),
            estimateSize(problem, payload, probe),
            problem.matchFraction());
    return isPacked(rows.keys(), LookupSpec.MAX_KEY_BIT_COUNT)
            && isPacked(rows.payloads(), MAX_PAYLOAD_BITS)
            && (problem.type().testsExistence()
                || context.settings().forces(Optimization.REMOTE_LOOKUPS)
                || hasUniqueBuildKeys(problem, build))
        ? rows
        : null;
  }

  /**
   * Only an inner join can apply a residual condition after the owner has found the match. A table
   * hashes null-safe and non-canonical keys, and cannot tell a collision from a duplicate.
   */
  private static boolean hasLookupCondition(JoinProblem problem) {
    return !problem.keys().isEmpty()
        && problem.indexChoice().indexes().isEmpty()
        && !problem.type().tracksRightMatches()
        && (problem.type() == JoinType.INNER || problem.residual().isEmpty())
        && problem.keys().stream()
            .allMatch(
                key ->
                    key.probe().definition() instanceof Column
                        && !key.nullSafe()
                        && key.probe().column().type().isCanonical());
  }

  private static RowSize estimateSize(JoinProblem problem, List<Column> columns, RowSize probe) {
    return problem
        .estimator()
        .estimateSize(problem.probeMask(), columns)
        .withRowCount(probe.rowCount());
  }

  private static boolean isPacked(RowSize size, double maxBits) {
    return size.stringCount() == 0 && size.packedBits() <= maxBits;
  }

  /** One duplicate makes the lookup send whole rows, without a runtime filter. */
  private static boolean hasUniqueBuildKeys(JoinProblem problem, RowSize build) {
    List<Expression> keys = JoinProblem.getDefinitions(problem.keys(), JoinProblem.Side.BUILD);
    return problem.countBuildKeys() >= MIN_DISTINCT_FRACTION * build.rowCount()
        && !problem.estimator().hasRepeatedKeys(keys, problem.buildMask());
  }

  /** Requests have no credits, so they must not converge on a few owners. */
  private void addCandidates(Frontier probes, Candidate build) {
    List<JoinProblem.Key> keys =
        problem.findPartitioningKeys(build.distribution(), JoinProblem.Side.BUILD);
    Tasks owners = build.getTasks();
    if (keys.isEmpty() || owners.owners() == Routing.Owners.FIRST_TASKS) {
      return;
    }
    Routing.Hash hash =
        new Routing.Hash(
            keys.stream().map(key -> key.probe().column()).toList(),
            owners.owners(),
            owners.taskCount(),
            /* nullKeysLocal= */ true,
            List.of(),
            false);
    List<Domain> domains =
        owners.owners() == Routing.Owners.HASH_TASKS
            ? StripedBuilds.findDomains(context, problem, keys)
            : List.of();
    Candidate striped = domains.isEmpty() ? null : StripedBuilds.tryStripe(build, domains);
    for (Candidate probe : probes.getCandidates()) {
      if (!probe.distribution().isSingle()) {
        addCandidate(
            probe,
            striped == null ? build : striped,
            striped == null ? hash : hash.withStripes(domains));
      }
    }
  }

  private void addCandidate(Candidate probe, Candidate build, Routing.Hash hash) {
    Distribution output =
        probe
            .distribution()
            .endBucketLocality()
            .retainIfUseful(Distribution.getIds(problem.outputs()));
    Routing routing =
        new Routing.Lookup(hash, LookupCost.getMaxPoolBytes(model), !output.keys().isEmpty());
    LookupCost cost =
        LookupCost.estimateCost(
            model, rows, probe.getTasks(), build.getTasks(), hash.stripeDomains());
    Candidate requests =
        new Candidate(
            new Step.Transfer(probe, routing),
            probe.size(),
            Distribution.ofTasks(build.getTasks()),
            probe
                .cost()
                .addStage(cost.streamWork(), cost.poolBytes())
                .addFixedWork(cost.fixedWork()),
            probe.sourceIds());
    Candidate joined =
        JoinCosts.createJoin(context, problem, requests, build, JoinCosts.Locality.PER_TASK);
    // A table that is planned to spill, or to follow a boundary, cannot answer requests.
    if (joined.step() instanceof Step.HashJoin join
        && join.maxResidentBytes() == Join.NO_MEMORY_LIMIT
        && join.probe().step() instanceof Step.Transfer) {
      candidates.add(joined.withDistribution(output));
    }
  }
}
