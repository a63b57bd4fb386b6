package dev.trivet.benchmark.faults;

import dev.trivet.io.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records one history. The seed fixes the faults and each client's requests, but not how threads
 * interleave them.
 */
public record FaultRun(long seed, Path historyFile) {
  private static final Logger LOG = LoggerFactory.getLogger(FaultRun.class);

  /** Strikes {@code target} with {@code faultCount} faults of the given kinds, under load. */
  public void runSchedule(FaultTarget target, List<FaultKind> kinds, int faultCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<FaultStep> steps = FaultStep.generateSchedule(target, kinds, faultCount, random);
    runSteps(target, steps, random, () -> {});
  }

  /** Saturates the cores and the disk of {@code directory}. No fault excuses an error meanwhile. */
  public void runSaturated(FaultTarget target, Path directory, Duration duration)
      throws IOException {
    runSteps(
        target,
        List.of(),
        new SplittableRandom(seed),
        () -> {
          try (var _ = new HostSaturator(directory)) {
            Clock.getSystemClock().sleep(duration);
          }
        });
  }

  private void runSteps(
      FaultTarget target, List<FaultStep> steps, SplittableRandom random, Runnable beforeSteps)
      throws IOException {
    try (History history = new History(historyFile)) {
      history.addEvent(new Event.Start(seed, true));
      ClusterInspector inspector = new ClusterInspector(target, history);
      new ForeignDirectoryInjector(target, inspector)
          .prepareDirectories(steps.stream().map(FaultStep::kind).toList());
      Clients clients = new Clients(target.getUrl(), target.getCoordinatorIds(), history);
      clients.startClients(random);
      FaultInjector injector = new FaultInjector(target, inspector, random);
      boolean isRecovered = true;
      try {
        clients.awaitProgress();
        beforeSteps.run();
        for (int index = 0; index < steps.size() && isRecovered; index++) {
          isRecovered = runStep(steps.get(index), injector, clients, history);
        }
      } finally {
        clients.stopClients();
      }
      clients.readAllTables();
      if (isRecovered) {
        inspector.awaitTwoCopies();
        clients.dropTables();
        inspector.awaitRelease();
      }
    }
  }

  /** Runs only the clients, for faults from outside that end before {@code duration} does. */
  public void runClients(String url, Duration duration) throws IOException {
    try (History history = new History(historyFile)) {
      history.addEvent(new Event.Start(seed, false));
      Clients clients = new Clients(url, List.of(), history);
      clients.startClients(new SplittableRandom(seed));
      Clock.getSystemClock().sleep(duration);
      clients.stopClients();
      clients.readAllTables();
      clients.dropTables();
    }
  }

  /** Returns whether the cluster recovered. */
  private boolean runStep(FaultStep step, FaultInjector injector, Clients clients, History history)
      throws IOException {
    Clock clock = Clock.getSystemClock();
    clock.sleep(step.pause());
    LOG.info("seed {}: {} on {}", seed, step.kind(), step.nodeIds().getFirst());
    long startNanos = history.getNanos();
    FaultInjector.Remedy remedy = injector.injectFault(step.kind(), step.nodeIds());
    long injectedNanos = history.getNanos();
    if (step.awaitsClients()) {
      clients.awaitProgress();
    }
    clock.sleep(step.duration().minusNanos(history.getNanos() - injectedNanos));
    long healingNanos = history.getNanos();
    remedy.heal();
    boolean isRecovered = injector.inspector().awaitReadyNodes();
    // A view can be ready only because it has yet to notice the fault, so ask again after traffic.
    clients.awaitProgress();
    isRecovered = isRecovered && injector.inspector().awaitReadyNodes();
    history.addEvent(
        new Event.Fault(
            step.kind(),
            step.nodeIds(),
            startNanos,
            injectedNanos,
            healingNanos,
            history.getNanos()));
    return isRecovered;
  }
}
