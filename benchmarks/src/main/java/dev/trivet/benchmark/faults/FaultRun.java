package dev.trivet.benchmark.faults;

import dev.trivet.cluster.Directories;
import dev.trivet.io.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records one history. The seed fixes the faults and each client's requests, but not how threads
 * interleave them.
 */
public record FaultRun(long seed, Path historyFile, FaultOptions options) {
  private static final Logger LOG = LoggerFactory.getLogger(FaultRun.class);

  public FaultRun(long seed, Path historyFile) {
    this(seed, historyFile, FaultOptions.NONE);
  }

  /** Strikes {@code target} with {@code faultCount} faults of the given kinds, under load. */
  public void runSchedule(FaultTarget target, List<FaultKind> kinds, int faultCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<FaultStep> steps = FaultStep.generateSchedule(target, kinds, faultCount, random);
    runSteps(target, steps.stream().map(List::of).toList(), random, _ -> {});
  }

  /**
   * Like {@link #runSchedule}, with a second fault during each, and with a {@link LedgerClient}.
   */
  public void runOverlapping(FaultTarget target, List<FaultKind> kinds, int pairCount)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    runSteps(
        target,
        FaultStep.generatePairs(target, kinds, pairCount, random),
        random,
        Clients::startLedger);
  }

  /** Saturates the cores and the disk of {@code directory}. No fault excuses an error meanwhile. */
  public void runSaturated(FaultTarget target, Path directory, Duration duration)
      throws IOException {
    runSteps(
        target,
        List.of(),
        new SplittableRandom(seed),
        _ -> {
          try (var _ = new HostSaturator(directory)) {
            Clock.getSystemClock().sleep(duration);
          }
        });
  }

  private void runSteps(
      FaultTarget target,
      List<List<FaultStep>> steps,
      SplittableRandom random,
      Consumer<Clients> beforeSteps)
      throws IOException {
    try (History history = new History(historyFile)) {
      history.addEvent(new Event.Start(seed, true));
      ClusterInspector inspector = new ClusterInspector(target, history);
      new ForeignDirectoryInjector(target, inspector)
          .prepareDirectories(steps.stream().flatMap(List::stream).map(FaultStep::kind).toList());
      Clients clients = new Clients(target.getUrl(), target.getCoordinatorIds(), history);
      clients.startClients(random);
      FaultInjector injector = new FaultInjector(target, inspector, random);
      boolean isRecovered = true;
      try {
        startOptionalClients(clients);
        clients.awaitProgress();
        beforeSteps.accept(clients);
        for (int index = 0; index < steps.size() && isRecovered; index++) {
          isRecovered = runStep(steps.get(index), injector, clients, history);
        }
      } finally {
        clients.stopClients();
      }
      clients.readAllTables();
      if (isRecovered) {
        clients.runFinalCycle(options, getBackupDirectory());
        inspector.awaitTwoCopies();
        clients.dropTables();
        clients.discardRetainedData();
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
      startOptionalClients(clients);
      Clock.getSystemClock().sleep(duration);
      clients.stopClients();
      clients.readAllTables();
      clients.runFinalCycle(options, getBackupDirectory());
      clients.dropTables();
    }
  }

  /** Returns where the clients write backups, if {@code options} have a retention. */
  public Path getBackupDirectory() {
    return historyFile.toAbsolutePath().resolveSibling(historyFile.getFileName() + ".backups");
  }

  /** They have their own generator, so that a seed has the same faults with any options. */
  private void startOptionalClients(Clients clients) throws IOException {
    if (options.retention() != null) {
      Directories.deleteRecursively(getBackupDirectory());
    }
    clients.startOptionalClients(options, getBackupDirectory(), new SplittableRandom(~seed));
  }

  private record Injection(
      FaultStep step, long startNanos, FaultInjector.Remedy remedy, long injectedNanos) {}

  /**
   * Injects {@code faults} in turn, and heals them together. Returns whether the cluster recovered.
   */
  private boolean runStep(
      List<FaultStep> faults, FaultInjector injector, Clients clients, History history)
      throws IOException {
    Clock clock = Clock.getSystemClock();
    List<Injection> injections = new ArrayList<>();
    for (FaultStep step : faults) {
      clock.sleep(step.pause());
      LOG.info("seed {}: {} on {}", seed, step.kind(), step.nodeIds().getFirst());
      long startNanos = history.getNanos();
      FaultInjector.Remedy remedy = injector.injectFault(step.kind(), step.nodeIds());
      long injectedNanos = history.getNanos();
      injections.add(new Injection(step, startNanos, remedy, injectedNanos));
      if (step.awaitsClients() && faults.size() == 1) {
        clients.awaitProgress();
      }
      clock.sleep(step.duration().minusNanos(history.getNanos() - injectedNanos));
    }
    long healingNanos = history.getNanos();
    for (Injection injection : injections) {
      injection.remedy.heal();
    }
    boolean isRecovered = injector.inspector().awaitReadyNodes();
    // A view can be ready only because it has yet to notice the fault, so ask again after traffic.
    clients.awaitProgress();
    isRecovered = isRecovered && injector.inspector().awaitReadyNodes();
    for (Injection injection : injections) {
      history.addEvent(
          new Event.Fault(
              injection.step.kind(),
              injection.step.nodeIds(),
              injection.startNanos,
              injection.injectedNanos,
              healingNanos,
              history.getNanos()));
    }
    return isRecovered;
  }
}
