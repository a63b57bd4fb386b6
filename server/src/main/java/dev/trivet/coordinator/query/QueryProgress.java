package dev.trivet.coordinator.query;

import dev.trivet.io.Clock;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.QueryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How far a query has come. Any thread may read it. */
public final class QueryProgress {
  /** The phases of a run, in order. A restart returns to PLANNING or stays in RUNNING. */
  public enum Phase {
    PLANNING,
    QUEUED,
    RUNNING,
    FINISHED
  }

  private final Clock clock = Clock.getSystemClock();
  private Map<Phase, Double> endedPhaseSeconds = Map.of();
  private long phaseStartNanos = clock.getNanoTime();
  private volatile Phase phase = Phase.PLANNING;
  private volatile @Nullable OptimizedPlan plan;
  private volatile long planBytes;
  private volatile @Nullable QueryStatistics statistics;

  public Phase getPhase() {
    return phase;
  }

  public Optional<OptimizedPlan> getPlan() {
    return Optional.ofNullable(plan);
  }

  /** Returns the memory of the plan, or 0 before there is one. */
  public long getPlanBytes() {
    return planBytes;
  }

  /** Returns the measurements of the fragments that are committed so far. */
  public Optional<QueryStatistics> getStatistics() {
    return Optional.ofNullable(statistics);
  }

  /** Returns the time in each phase that has begun. PLANNING includes binding. */
  public synchronized Map<Phase, Double> getPhaseSeconds() {
    Map<Phase, Double> seconds = new HashMap<>(endedPhaseSeconds);
    seconds.merge(phase, clock.getSecondsSince(phaseStartNanos), Double::sum);
    return seconds;
  }

  synchronized void setPhase(Phase newPhase) {
    endedPhaseSeconds = getPhaseSeconds();
    phaseStartNanos = clock.getNanoTime();
    phase = newPhase;
  }

  void setPlan(OptimizedPlan newPlan) {
    planBytes = FragmentSize.estimatePlanBytes(newPlan.plan());
    plan = newPlan.withoutPlanner();
  }

  void setStatistics(QueryStatistics newStatistics) {
    statistics = newStatistics;
  }
}
