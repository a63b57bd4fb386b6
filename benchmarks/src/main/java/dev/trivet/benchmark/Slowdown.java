package dev.trivet.benchmark;

import dev.trivet.benchmark.ResourceUse.Resource;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile.WorkerGroup;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.control.IoControl.SetCores;
import dev.trivet.io.control.IoControl.SetRates;
import dev.trivet.io.message.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Cuts a resource of some workers to a quarter. The planner is not told.
 *
 * @param remainingFraction what is left of the whole cluster's rate of {@code resource}
 */
record Slowdown(
    Resource resource,
    double remainingFraction,
    Map<String, Request<Void>> applyRequests,
    Map<String, Request<Void>> revertRequests) {
  private static final int RATE_DIVISOR = 4;
  private static final int WORKERS_PER_CONFINED_WORKER = 5;

  /** Four times as many workers, each with four times the CPU. */
  private static final int FAST_CORES_PER_SLOW_CORE = 16;

  /** Slows the first worker's disks or link, or the CPU of a fifth of the workers. */
  static Slowdown create(Resource resource, LocalCluster cluster) {
    WorkerGroup hardware = cluster.getWorkers().getFirst().hardware();
    long diskRate = hardware.throttles().diskBytesPerSecond();
    long linkRate = hardware.throttles().linkBytesPerSecond();
    return switch (resource) {
      case DISK ->
          cutRate(
              resource,
              cluster,
              ResourceUse::getDiskRate,
              new SetRates(diskRate / RATE_DIVISOR, null),
              new SetRates(diskRate, null));
      case NETWORK ->
          cutRate(
              resource,
              cluster,
              ResourceUse::getLinkRate,
              new SetRates(null, linkRate / RATE_DIVISOR),
              new SetRates(null, linkRate));
      case CPU -> cluster.spansHosts() ? confineHosts(cluster) : divideCores(cluster);
    };
  }

  void apply(LocalCluster cluster) {
    applyRequests.forEach(cluster::call);
  }

  void revert(LocalCluster cluster) {
    revertRequests.forEach(cluster::call);
  }

  private static Slowdown cutRate(
      Resource resource,
      LocalCluster cluster,
      ToLongFunction<WorkerGroup> rate,
      SetRates applyRequest,
      SetRates revertRequest) {
    ClusterNode worker = cluster.getWorkers().getFirst();
    double workerRate = (double) rate.applyAsLong(worker.hardware());
    checkSupported(workerRate > 0, "the profile does not throttle the " + resource.getName());
    long totalRate = cluster.getProfile().getWorkers().stream().mapToLong(rate).sum();
    return new Slowdown(
        resource,
        1 - workerRate * (1 - 1.0 / RATE_DIVISOR) / totalRate,
        Map.of(worker.getNodeId(), applyRequest),
        Map.of(worker.getNodeId(), revertRequest));
  }

  /** Leaves a fifth of the hosts a quarter of their cores. */
  private static Slowdown confineHosts(LocalCluster cluster) {
    List<String> hosts =
        cluster.getWorkers().stream().map(worker -> worker.address().host()).distinct().toList();
    int coreCount = cluster.getWorkerCoreCount() / hosts.size();
    checkSupported(
        hosts.size() % WORKERS_PER_CONFINED_WORKER == 0 && coreCount % RATE_DIVISOR == 0,
        "confining the CPU needs a multiple of 5 hosts with a multiple of 4 cores, not %d with %d"
            .formatted(hosts.size(), coreCount));
    List<String> slowHosts = hosts.subList(0, hosts.size() / WORKERS_PER_CONFINED_WORKER);
    Slowdown slowdown =
        createCpuSlowdown(1 - (1 - 1.0 / RATE_DIVISOR) / WORKERS_PER_CONFINED_WORKER);
    cluster.getWorkers().stream()
        .filter(worker -> slowHosts.contains(worker.address().host()))
        .forEach(worker -> slowdown.addCores(worker, 0, coreCount / RATE_DIVISOR, coreCount));
    return slowdown;
  }

  /**
   * Gives the first fifth of the workers a 17th of the machine's cores, and the others the rest.
   */
  private static Slowdown divideCores(LocalCluster cluster) {
    List<ClusterNode> workers = cluster.getWorkers();
    int coreCount = cluster.getWorkerCoreCount();
    checkSupported(
        coreCount >= FAST_CORES_PER_SLOW_CORE && workers.size() >= coreCount,
        "confining the CPU on one machine needs at least 16 cores and as many workers, not %d and %d"
            .formatted(coreCount, workers.size()));
    int slowEnd = Math.round(coreCount / (1f + FAST_CORES_PER_SLOW_CORE));
    int fastEnd = Math.min(coreCount, slowEnd * (1 + FAST_CORES_PER_SLOW_CORE));
    Slowdown slowdown = createCpuSlowdown((double) fastEnd / coreCount);
    for (int index = 0; index < workers.size(); index++) {
      boolean isSlow = index < workers.size() / WORKERS_PER_CONFINED_WORKER;
      slowdown.addCores(
          workers.get(index), isSlow ? 0 : slowEnd, isSlow ? slowEnd : fastEnd, coreCount);
    }
    return slowdown;
  }

  private static Slowdown createCpuSlowdown(double remainingFraction) {
    return new Slowdown(
        Resource.CPU, remainingFraction, new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  private void addCores(ClusterNode worker, int startIndex, int endIndex, int coreCount) {
    applyRequests.put(worker.getNodeId(), new SetCores(startIndex, endIndex));
    revertRequests.put(worker.getNodeId(), new SetCores(0, coreCount));
  }

  private static void checkSupported(boolean condition, String message) {
    if (!condition) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
