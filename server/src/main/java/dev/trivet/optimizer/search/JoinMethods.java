package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.JoinDistribution;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Lanes;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowSize;
import java.util.List;
import java.util.function.Consumer;

/** Offers every way in which the candidates for a join's two inputs can meet. */
final class JoinMethods {
  /** Repartitioning by one key of several is even enough with this many values for each lane. */
  private static final double MIN_KEY_VALUES_PER_LANE = 100;

  private final SearchContext context;
  private final CostModel model;
  private final JoinExchanges exchanges;
  private final JoinTask task;
  private final Frontier probes;
  private final Frontier builds;
  private final Consumer<Candidate> results;
  private boolean hasColocatedInputs;

  JoinMethods(
      SearchContext context,
      JoinTask task,
      Frontier probes,
      Frontier builds,
      Consumer<Candidate> results) {
    this.context = context;
    this.task = task;
    this.probes = probes;
    this.builds = builds;
    this.results = results;
    model = context.model();
    exchanges = new JoinExchanges(context, task);
  }

  void offerAll() {
    boolean hasKeys = !task.keys().isEmpty();
    if (model.getHashLanes().isSingle() || (!hasKeys && task.type().tracksRightMatches())) {
      offerRepartitioned(task.keys(), model.getSingleLane());
      return;
    }
    if (hasKeys && context.settings().joinDistribution() == JoinDistribution.REPARTITION) {
      offerRepartitioned(task.keys(), model.getHashLanes());
      return;
    }
    if (!hasKeys || context.settings().allows(Optimization.REPLICATION)) {
      offerReplicated();
    }
    if (context.settings().allows(Optimization.PARTITION_REUSE)) {
      offerInProbePartitioning();
      if (hasKeys) {
        offerInBuildPartitioning();
      }
    }
    if (hasKeys) {
      offerRepartitioningBoth();
    }
  }

  private void offerReplicated() {
    boolean fits = builds.getFastest().size().getTableBytes() < model.getMemoryLimitBytes();
    if (task.type().tracksRightMatches() || (!fits && !task.keys().isEmpty())) {
      return;
    }
    for (Candidate source : builds.getExchangeSources()) {
      Candidate build =
          exchanges.broadcast(
              source,
              task.estimator()
                  .estimatePessimisticRowCount(task.buildMask(), source.size().rowCount()));
      for (Candidate probe : probes.getCandidates()) {
        offer(probe, build, JoinCosts.Locality.REPLICATED);
      }
    }
  }

  /** The probe rows stay, and the build rows are either already beside them or sent there. */
  private void offerInProbePartitioning() {
    for (Candidate probe : probes.getCandidates()) {
      List<JoinTask.Key> keys =
          task.findPartitioningKeys(probe.distribution(), JoinTask.Side.PROBE);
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
              perBucket ? JoinCosts.Locality.PER_BUCKET : JoinCosts.Locality.PER_LANE);
        }
      }
      for (Candidate build : builds.getExchangeSources()) {
        offer(
            probe,
            exchanges.repartition(build, JoinTask.Side.BUILD, keys, probe.getLanes()),
            JoinCosts.Locality.PER_LANE);
      }
    }
  }

  private boolean isColocated(
      Distribution probe, List<JoinTask.Key> probeKeys, Distribution build) {
    if (!probe.lanes().hasSameOwners(build.lanes()) || probe.isSingle()) {
      return probe.isSingle() && build.isSingle();
    }
    if (build.keys().size() != probeKeys.size()) {
      return false;
    }
    for (int index = 0; index < probeKeys.size(); index++) {
      JoinTask.Key key = probeKeys.get(index);
      if (!build.keys().get(index).get(key.build().column().id())
          || (key.nullSafe() && build.nullsScattered())) {
        return false;
      }
    }
    return true;
  }

  private void offerInBuildPartitioning() {
    for (Candidate build : builds.getCandidates()) {
      List<JoinTask.Key> keys =
          task.findPartitioningKeys(build.distribution(), JoinTask.Side.BUILD);
      if (!keys.isEmpty() || build.distribution().isSingle()) {
        for (Candidate probe : probes.getExchangeSources()) {
          offer(
              exchanges.repartition(probe, JoinTask.Side.PROBE, keys, build.getLanes()),
              build,
              JoinCosts.Locality.PER_LANE);
        }
      }
    }
  }

  private void offerRepartitioningBoth() {
    RowSize probe = probes.getFastest().size();
    RowSize build = builds.getFastest().size();
    Lanes lanes =
        model.chooseReceivers(
            probe.getEncodedBytes() + build.getTableBytes(),
            probe.rowCount() + build.rowCount() + task.outputSize().rowCount());
    // Moving co-located rows only evens out the work of a fan-out, which is a doubtful estimate.
    if (!hasColocatedInputs
        || task.outputSize().rowCount()
            <= JoinEstimator.MAX_TRUSTED_FAN_OUT * Math.max(probe.rowCount(), build.rowCount())) {
      offerRepartitioned(task.keys(), lanes);
    }
    for (JoinTask.Key key : task.keys()) {
      // A later join or aggregate may need only this key, and then needs no exchange.
      if (task.keys().size() > 1
          && key.probe().estimate().distinctCount()
              > MIN_KEY_VALUES_PER_LANE * lanes.laneCount() * lanes.laneCount()) {
        offerRepartitioned(List.of(key), lanes);
      }
    }
    if (!task.type().tracksRightMatches()
        && !lanes.isSingle()
        && context.settings().allows(Optimization.HOT_KEYS)) {
      offerAroundHotKeys(lanes);
    }
  }

  private void offerRepartitioned(List<JoinTask.Key> keys, Lanes lanes) {
    for (Candidate source : builds.getExchangeSources()) {
      Candidate build = exchanges.repartition(source, JoinTask.Side.BUILD, keys, lanes);
      for (Candidate probe : probes.getExchangeSources()) {
        offer(
            exchanges.repartition(probe, JoinTask.Side.PROBE, keys, lanes),
            build,
            JoinCosts.Locality.PER_LANE);
      }
    }
  }

  private void offerAroundHotKeys(Lanes lanes) {
    List<Long> hotHashes = exchanges.findHotHashes(lanes);
    if (!hotHashes.isEmpty()) {
      offer(
          exchanges.repartitionAroundHotKeys(
              probes.getFastest(), JoinTask.Side.PROBE, hotHashes, lanes),
          exchanges.repartitionAroundHotKeys(
              builds.getFastest(), JoinTask.Side.BUILD, hotHashes, lanes),
          JoinCosts.Locality.PER_LANE);
    }
  }

  private void offer(Candidate probe, Candidate build, JoinCosts.Locality locality) {
    results.accept(JoinCosts.createJoin(context, task, probe, build, locality));
  }
}
