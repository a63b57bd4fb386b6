package dev.trivet.execution.schedule;

import dev.trivet.execution.schedule.EpochCommand.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One seeded run of an {@link EpochArbiter} and its workers, in simulated time. */
final class Simulation {
  static final long MILLISECOND = 1_000_000;
  static final long SPLIT_NANOS = 100 * MILLISECOND;
  private static final long SPEED_INTERVAL_NANOS = 3000 * MILLISECOND;
  private static final long TIMEOUT_NANOS = 600_000 * MILLISECOND;

  /** A deliberate violation of the protocol by the workers or the network. */
  enum PlantedError {
    NONE,
    SEAL_BEFORE_ALL_BLOCKS,
    SEAL_BEFORE_MIRROR_REPLY,
    FOLD_AT_SEAL,
    NEW_MIRROR_WITHOUT_BASE,
    DUPLICATE_BLOCK_WITH_NEW_ID,
    UNREPORTED_STOLEN_SPLIT,
    UNFENCED_REPORT,
    UNFENCED_SEAL
  }

  enum Outcome {
    EXACT,
    ABORTED,
    WRONG_ROWS,
    TIMED_OUT
  }

  /** A worker is declared dead {@code detectionNanos} later. Unless killed, it keeps running. */
  record Failure(int worker, long atNanos, long detectionNanos, boolean isKilled) {}

  /** {@code faultRate} is the chance that a message is delayed, and that it is duplicated. */
  record Scenario(
      long seed,
      int[] splitCounts,
      int partitionCount,
      long epochNanos,
      double minSpeed,
      double faultRate,
      List<Failure> failures,
      boolean stealsSplits) {}

  private record Event(long nanos, long sequenceNumber, Runnable action) {}

  final Scenario scenario;
  final PlantedError error;
  final Random random;
  final EpochArbiter arbiter;
  final List<SimulatedWorker> workers = new ArrayList<>();
  long nowNanos;
  int stealCount;
  int pollCount;
  int startCount;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequenceNumber));
  private final long[] lastCommandNanos;
  private final int splitCount;
  private List<Placement> placements = List.of();
  private long eventCount;
  private boolean isFinished;
  private boolean isAborted;

  Simulation(Scenario scenario, PlantedError error) {
    this.scenario = scenario;
    this.error = error;
    random = new Random(scenario.seed);
    int workerCount = scenario.splitCounts.length;
    int[] homeWorkers =
        IntStream.range(0, workerCount)
            .flatMap(worker -> IntStream.range(0, scenario.splitCounts[worker]).map(_ -> worker))
            .toArray();
    splitCount = homeWorkers.length;
    arbiter = new EpochArbiter(workerCount, homeWorkers, scenario.partitionCount);
    lastCommandNanos = new long[workerCount];
    IntStream.range(0, workerCount).forEach(id -> workers.add(new SimulatedWorker(this, id)));
  }

  Outcome run() {
    sendCommands(arbiter.startEpochs());
    scheduleClose();
    for (Failure failure : scenario.failures) {
      schedule(failure.atNanos, () -> workers.get(failure.worker).isDead |= failure.isKilled);
      schedule(
          failure.atNanos + failure.detectionNanos,
          () -> {
            workers.get(failure.worker).isExcluded = true;
            sendCommands(arbiter.handleFailure(failure.worker));
          });
    }
    while (!isFinished && !isAborted && nowNanos < TIMEOUT_NANOS) {
      Event event = events.remove();
      nowNanos = event.nanos;
      event.action.run();
    }
    if (!isFinished) {
      return isAborted ? Outcome.ABORTED : Outcome.TIMED_OUT;
    }
    return hasExactRows() ? Outcome.EXACT : Outcome.WRONG_ROWS;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  /** Delivers a message at least once, in no order, unless its receiver is dead by then. */
  void sendMessage(int worker, Runnable delivery) {
    do {
      schedule(drawDelayNanos(), () -> workers.get(worker).runIfAlive(delivery));
    } while (drawFault());
  }

  void sendToArbiter(Supplier<List<EpochCommand>> delivery) {
    do {
      schedule(drawDelayNanos(), () -> sendCommands(delivery.get()));
    } while (drawFault());
  }

  boolean drawFault() {
    return random.nextDouble() < scenario.faultRate;
  }

  double getSpeed(int worker, long nanos) {
    long interval = (nanos + worker * 700 * MILLISECOND) / SPEED_INTERVAL_NANOS;
    double fraction =
        new SplittableRandom(scenario.seed * 1_000_003 + worker * 1009L + interval).nextDouble();
    return scenario.minSpeed + (1 - scenario.minSpeed) * fraction;
  }

  /** Returns the time in which all workers together could run all splits, without a failure. */
  double computeLimitNanos() {
    double workNanos = 0;
    long nanos = 0;
    for (; workNanos < (double) splitCount * SPLIT_NANOS; nanos += 10 * MILLISECOND) {
      for (int worker = 0; worker < workers.size(); worker++) {
        workNanos += 10 * MILLISECOND * getSpeed(worker, nanos);
      }
    }
    return nanos;
  }

  /** The last epoch closes when the workers are idle, and does not wait for the timer. */
  void reportIdleness() {
    if (workers.stream().allMatch(worker -> worker.isExcluded || worker.isIdle())) {
      sendToArbiter(arbiter::closeEpoch);
    }
  }

  private long drawDelayNanos() {
    return MILLISECOND + (drawFault() ? random.nextLong(1000 * MILLISECOND) : 0);
  }

  private void scheduleClose() {
    schedule(
        scenario.epochNanos,
        () -> {
          sendCommands(arbiter.closeEpoch());
          scheduleClose();
        });
  }

  private void sendCommands(List<EpochCommand> commands) {
    for (EpochCommand command : commands) {
      switch (command) {
        case EpochCommand.Start start -> {
          placements = start.placements();
          startCount++;
        }
        case EpochCommand.Abort _ -> isAborted = true;
        default -> {}
      }
      for (SimulatedWorker worker : workers) {
        if (!worker.isExcluded) {
          long arrivalNanos = Math.max(lastCommandNanos[worker.id], nowNanos + drawDelayNanos());
          lastCommandNanos[worker.id] = arrivalNanos;
          // The last commit reaches a worker that dies now, as a result that it has delivered.
          boolean isLast = commands.getLast() instanceof EpochCommand.Finish;
          Runnable delivery = () -> worker.handleCommand(command);
          schedule(arrivalNanos - nowNanos, isLast ? delivery : () -> worker.runIfAlive(delivery));
        }
      }
      if (command instanceof EpochCommand.Finish) {
        long endNanos = Arrays.stream(lastCommandNanos).max().orElseThrow();
        schedule(endNanos - nowNanos, () -> isFinished = true);
      }
    }
  }

  /** Each split has one block for each partition, which both of its copies must have once. */
  private boolean hasExactRows() {
    List<Integer> expected = IntStream.range(0, splitCount).boxed().toList();
    for (int partition = 0; partition < placements.size(); partition++) {
      Placement placement = placements.get(partition);
      for (int worker : List.of(placement.owner(), placement.mirror())) {
        List<Integer> blocks = workers.get(worker).ledgers.get(partition).getCommittedBlocks();
        if (!blocks.stream().sorted().toList().equals(expected)) {
          return false;
        }
      }
    }
    return true;
  }
}
