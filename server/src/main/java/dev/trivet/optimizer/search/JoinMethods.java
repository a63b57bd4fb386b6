package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.JoinDistribution;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowSize;
import java.util.List;
import java.util.function.Consumer;

/** Offers every way in which the candidates for a join's two inputs can meet. */
final class JoinMethods {
  /** A boundary's round trips cost a few percent of this much work. */
  private static final double MIN_PROTECTED_SECONDS = 1;

  /** The size of all replicas of a negligible build side, relative to the probe side. */
  private static final double NEGLIGIBLE_REPLICATION_FRACTION = 0.02;

  private final SearchContext context;
  private final CostModel model;
  private final JoinExchanges exchanges;
  private final JoinProblem problem;
  private final Frontier probes;
  private final Frontier builds;

  private final Consumer<Candidate> results;
  private boolean hasColocatedInputs;

  JoinMethods(
      SearchContext context,
      JoinProblem problem,
      Frontier probes,
      Frontier builds,
      Consumer<Candidate> results) {
    this.context = context;
    this.problem = problem;
    this.probes = probes;

    this.results = results;
    model = context.model();
    exchanges = new JoinExchanges(context, problem);
    this.builds = hasDoubtfulBuild() ? builds.map(this::storeIfCostly) : builds;
  }

  /**
   * Ends a fragment after a subquery whose small estimate is a guess, and whose first row follows
   * long work. The run then revises the plan with the exact size, and keeps that work.
   */
  private Candidate storeIfCostly(Candidate build) {
    return build.cost().past().phaseSeconds() >= MIN_PROTECTED_SECONDS
            && build.findResidentFraction(model) == 1
        ? build.materialize(1)
        : build;
  }

  private boolean hasDoubtfulBuild() {
    if (Long.bitCount(problem.buildMask()) > 1
        || !context.settings().allows(Optimization.REPLANNING)) {
      return false;
    }
    double rowCount = problem.estimator().estimateRowCount(problem.buildMask());
    return problem.estimator().estimatePessimisticRowCount(problem.buildMask(), rowCount)
        >= PlanTrace.MIN_ERROR_FACTOR * rowCount;
  }

  /**
   * A later operator needs no exchange if the rows are partitioned by one of {@code keySubsets}.
   */
  void offerAll(List<List<JoinProblem.Key>> keySubsets) {
    boolean hasKeys = !problem.keys().isEmpty();
    if (model.getHashTasks().isSingle() || (!hasKeys && problem.type().tracksRightMatches())) {
      offerRepartitioned(problem.keys(), model.getSingleTask());
      return;
    }
    if (hasKeys && context.settings().joinDistribution() == JoinDistribution.REPARTITION) {
      offerRepartitioned(problem.keys(), model.getHashTasks());
      return;
    }
    List<Candidate> lookups =
        RemoteLookups.listCandidates(context, problem, exchanges, probes, builds);
    lookups.forEach(results);
    if (!lookups.isEmpty() && context.settings().forces(Optimization.REMOTE_LOOKUPS)) {
      return;
    }
    boolean isReplicated = canReplicate();
    if (isReplicated) {
      offerReplicated();
    }
    boolean mayMoveProbe = hasKeys && !(isReplicated && isReplicationNegligible());
    if (context.settings().allows(Optimization.PARTITION_REUSE)) {
      offerInProbePartitioning();
      if (mayMoveProbe) {
        offerInBuildPartitioning();
      }
    }
    if (mayMoveProbe) {
      offerRepartitioningBoth(keySubsets);
    }
  }

  private boolean canReplicate() {
    return problem.keys().isEmpty()
        || (!problem.type().tracksRightMatches()
            && context.settings().allows(Optimization.REPLICATION)
            && builds.getFastest().size().getTableBytes() < model.getMemoryLimitBytes());
  }

  /**
   * Returns whether moving the probe rows can gain nothing over replication. A later operator can
   * move them instead, unless this join multiplies them or would run on few tasks.
   */
  private boolean isReplicationNegligible() {
    Candidate probe = probes.getFastest();
    RowSize build = builds.getFastest().size();
    double tableBytes = build.withRowCount(estimatePessimisticRowCount(build)).getTableBytes();
    int taskCount = model.getHashTasks().taskCount();
    return model.isNegligibleMemory(tableBytes)
        && tableBytes * taskCount <= NEGLIGIBLE_REPLICATION_FRACTION * probe.size().getTableBytes()
        && problem.outputSize().rowCount()
            <= JoinEstimator.MAX_TRUSTED_FAN_OUT * probe.size().rowCount()
        && probe.getTasks().taskCount() == taskCount;
  }

  private double estimatePessimisticRowCount(RowSize build) {
    return problem.estimator().estimatePessimisticRowCount(problem.buildMask(), build.rowCount());
  }

  private void offerReplicated() {
    for (Candidate source : builds.getExchangeSources()) {
      Candidate build = exchanges.broadcast(source, estimatePessimisticRowCount(source.size()));
      for (Candidate probe : probes.getCandidates()) {
        offer(probe, build, JoinCosts.Locality.REPLICATED);
      }
    }
  }

  /** The probe rows stay, and the build rows are either already beside them or sent there. */
  private void offerInProbePartitioning() {
    for (Candidate probe : probes.getCandidates()) {
      List<JoinProblem.Key> keys =
          problem.findPartitioningKeys(probe.distribution(), JoinProblem.Side.PROBE);
      if (keys.isEmpty() && !probe.distribution().isSingle()) {
        continue;
      }
      for (Candidate build : builds.getCandidates()) {
        if (isColocated(probe.distribution(), keys, build.distribution())) {
          hasColocatedInputs |= !probe.distribution().isSingle();
          boolean perBucket =
              probe.distribution().bucketLocal() && build.distribution().bucketLocal();
          offer(
              probe,
              build,
              perBucket ? JoinCosts.Locality.PER_BUCKET : JoinCosts.Locality.PER_TASK);
        }
      }
      for (Candidate build : builds.getExchangeSources()) {
        offer(
            probe,
            exchanges.repartition(build, JoinProblem.Side.BUILD, keys, probe.getTasks()),
            JoinCosts.Locality.PER_TASK);
      }
    }
  }

  private boolean isColocated(
      Distribution probe, List<JoinProblem.Key> probeKeys, Distribution build) {
    if (!probe.tasks().hasSameOwners(build.tasks()) || probe.isSingle()) {
      return probe.isSingle() && build.isSingle();
    }
    if (build.keys().size() != probeKeys.size()) {
      return false;
    }
    for (int index = 0; index < probeKeys.size(); index++) {
      JoinProblem.Key key = probeKeys.get(index);
      if (!build.keys().get(index).get(key.build().column().id())
          || (key.nullSafe() && build.nullsScattered())) {
        return false;
      }
    }
    return true;
  }

  private void offerInBuildPartitioning() {
    for (Candidate build : builds.getCandidates()) {
      List<JoinProblem.Key> keys =
          problem.findPartitioningKeys(build.distribution(), JoinProblem.Side.BUILD);
      if (!keys.isEmpty() || build.distribution().isSingle()) {
        for (Candidate probe : probes.getExchangeSources()) {
          offer(
              exchanges.repartition(probe, JoinProblem.Side.PROBE, keys, build.getTasks()),
              build,
              JoinCosts.Locality.PER_TASK);
        }
        // A smaller build side costs little to move, and then needs fewer messages.
        if (build.size().getTableBytes() > context.getMemoryPressureBytes()
            && keys.size() == problem.keys().size()
            && keys.containsAll(problem.keys())) {
          offerAroundHotKeys(build, keys, build.getTasks());
        }
      }
    }
  }

  private void offerRepartitioningBoth(List<List<JoinProblem.Key>> keySubsets) {
    RowSize probe = probes.getFastest().size();
    RowSize build = builds.getFastest().size();
    Tasks tasks =
        model.chooseReceivers(
            probe.getEncodedBytes() + build.getTableBytes(),
            probe.rowCount() + build.rowCount() + problem.outputSize().rowCount());
    // Moving co-located rows only evens out the work of a fan-out, which is a doubtful estimate.
    if (!hasColocatedInputs
        || problem.outputSize().rowCount()
            <= JoinEstimator.MAX_TRUSTED_FAN_OUT * Math.max(probe.rowCount(), build.rowCount())) {
      offerRepartitioned(problem.keys(), tasks);
    }
    keySubsets.forEach(keys -> offerRepartitioned(keys, tasks));
    offerAroundHotKeys(builds.getFastest(), problem.keys(), tasks);
  }

  private void offerRepartitioned(List<JoinProblem.Key> keys, Tasks tasks) {
    for (Candidate source : builds.getExchangeSources()) {
      Candidate build = exchanges.repartition(source, JoinProblem.Side.BUILD, keys, tasks);
      for (Candidate probe : probes.getExchangeSources()) {
        offer(
            exchanges.repartition(probe, JoinProblem.Side.PROBE, keys, tasks),
            build,
            JoinCosts.Locality.PER_TASK);
      }
    }
  }

  /** {@code keys} has all of the join's keys, in hash order. */
  private void offerAroundHotKeys(Candidate build, List<JoinProblem.Key> keys, Tasks tasks) {
    if (problem.type().tracksRightMatches()
        || tasks.isSingle()
        || !context.settings().allows(Optimization.HOT_KEYS)) {
      return;
    }
    List<Long> hotHashes = exchanges.findHotHashes(keys, tasks);
    if (!hotHashes.isEmpty()) {
      offer(
          exchanges.repartitionAroundHotKeys(
              probes.getFastest(), JoinProblem.Side.PROBE, keys, hotHashes, tasks),
          exchanges.repartitionAroundHotKeys(build, JoinProblem.Side.BUILD, keys, hotHashes, tasks),
          JoinCosts.Locality.PER_TASK);
    }
  }

  private void offer(Candidate probe, Candidate build, JoinCosts.Locality locality) {
    results.accept(JoinCosts.createJoin(context, problem, probe, build, locality));
  }
}
