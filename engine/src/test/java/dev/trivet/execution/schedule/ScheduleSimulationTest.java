package dev.trivet.execution.schedule;

import static dev.trivet.execution.schedule.Simulation.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.schedule.Simulation.Failure;
import dev.trivet.execution.schedule.Simulation.Outcome;
import dev.trivet.execution.schedule.Simulation.PlantedError;
import dev.trivet.execution.schedule.Simulation.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dtrivet.fuzz.seed} changes the schedules. All times are simulated. */
class ScheduleSimulationTest {
  private static final long FIRST_SEED = Long.getLong("trivet.fuzz.seed", 0);
  private static final int SCHEDULE_COUNT = Integer.getInteger("trivet.fuzz.count", 5000);

  @Test
  void everySplitCountsOnceUnlessBothCopiesOfAPartitionAreLost() {
    int stealCount = 0;
    int restartCount = 0;
    int abortCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SCHEDULE_COUNT; seed++) {
      Simulation simulation = new Simulation(drawScenario(seed), PlantedError.NONE);
      Outcome outcome = simulation.run();
      if (outcome == Outcome.ABORTED) {
        assertThat(simulation.scenario.failures()).as("seed %d", seed).hasSizeGreaterThan(1);
        abortCount++;
      } else {
        assertThat(outcome).as("seed %d", seed).isEqualTo(Outcome.EXACT);
      }
      stealCount += simulation.stealCount;
      restartCount += simulation.startCount - 1;
    }
    assertThat(stealCount).isGreaterThan(SCHEDULE_COUNT);
    assertThat(restartCount).isGreaterThan(SCHEDULE_COUNT / 2);
    assertThat(abortCount).isLessThan(SCHEDULE_COUNT / 10);
  }

  @ParameterizedTest
  @EnumSource(value = PlantedError.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedErrorGivesWrongRows(PlantedError error) {
    assertThat(
            LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
                .anyMatch(
                    seed -> new Simulation(drawScenario(seed), error).run() == Outcome.WRONG_ROWS))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 240, 1000})
  void stealingFollowsTheCapacityWithBoundedPolls(int workerCount) {
    Simulation fixed = runEvenScenario(workerCount, List.of(), false);
    Simulation stealing = runEvenScenario(workerCount, List.of(), true);
    double limitNanos = stealing.computeLimitNanos();
    assertThat(stealing.nowNanos / limitNanos).isLessThan(1.06);
    assertThat(fixed.nowNanos / limitNanos).isGreaterThan(1.06);
    assertThat(stealing.pollCount / workerCount).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.25, 0.5, 0.9})
  void aKillCostsLessThanTwoEpochs(double fraction) {
    long nanos = runEvenScenario(240, List.of(), true).nowNanos;
    Failure kill = new Failure(1, (long) (fraction * nanos), 0, true);
    long extraNanos = runEvenScenario(240, List.of(kill), true).nowNanos - nanos;
    assertThat(extraNanos).isBetween(0L, 2000 * MILLISECOND);
  }

  private static Simulation runEvenScenario(
      int workerCount, List<Failure> failures, boolean stealsSplits) {
    int[] splitCounts = IntStream.range(0, workerCount).map(_ -> 100).toArray();
    Simulation simulation =
        new Simulation(
            new Scenario(1, splitCounts, 2, 1000 * MILLISECOND, 0.5, 0, failures, stealsSplits),
            PlantedError.NONE);
    assertThat(simulation.run()).isEqualTo(Outcome.EXACT);
    return simulation;
  }

  private static Scenario drawScenario(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int workerCount = random.nextInt(3, 9);
    List<Failure> failures = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      failures.add(
          new Failure(
              random.nextInt(workerCount),
              random.nextLong(3000 * MILLISECOND),
              random.nextLong(500 * MILLISECOND),
              random.nextBoolean()));
    }
    return new Scenario(
        seed,
        random.ints(workerCount, 0, 25).toArray(),
        random.nextInt(1, 6),
        random.nextLong(50 * MILLISECOND, 800 * MILLISECOND),
        random.nextDouble(0.1, 1),
        random.nextDouble(0.1),
        failures,
        true);
  }
}
