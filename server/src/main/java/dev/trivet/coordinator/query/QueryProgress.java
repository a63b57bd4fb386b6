package dev.trivet.coordinator.query;

import dev.trivet.io.Clock;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.explain.ProgressEstimator;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.QueryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How far a statement has come, which may run several plans in turn. Any thread may read it. */
public final class QueryProgress {
  /** The phases of a run, in order. A restart returns to PLANNING or stays in RUNNING. */
  public enum Phase {
    PLANNING,
    QUEUED,
    RUNNING,
    FINISHED
  }

  /** A plan, with its measurements once it runs. Those of a running attempt are a poll old. */
  public record Profile(OptimizedPlan plan, @Nullable QueryStatistics statistics) {}

  /** A smaller difference in CPU time does not make an earlier plan the costliest. */
  private static final double MIN_EXCESS_CPU_SECONDS = 0.1;

  private final Clock clock = Clock.getSystemClock();
  private Map<Phase, Double> endedPhaseSeconds = Map.of();
  private long phaseStartNanos = clock.getNanoTime();
  private volatile Phase phase = Phase.PLANNING;
  private volatile @Nullable Profile profile;
  private volatile long planBytes;
  private boolean hasPlanEnded;
  private QueryUsage earlierUsage = QueryUsage.NONE;
  private @Nullable Profile costliestEarlierProfile;
  private volatile boolean isConfidential;
  private volatile @Nullable Double doneFraction;
  private volatile CompletableFuture<?> lastUpdate = CompletableFuture.completedFuture(null);

  public Phase getPhase() {
    return phase;
  }

  /** Returns nothing for a confidential query. */
  public Optional<OptimizedPlan> getPlan() {
    return getVisibleProfile(false).map(Profile::plan);
  }

  /** Records that the plan and its measurements would reveal rows which a view hides. */
  public void markConfidential() {
    isConfidential = true;
  }

  public boolean isConfidential() {
    return isConfidential;
  }

  /** Returns the profile, which for a confidential query only a superuser may see. */
  public Optional<Profile> getVisibleProfile(boolean isSuperuser) {
    return getProfile().filter(_ -> isSuperuser || !isConfidential);
  }

  /** Returns the profile of the running plan, and otherwise that of the costliest one. */
  public synchronized Optional<Profile> getProfile() {
    return Optional.ofNullable(hasPlanEnded ? chooseCostliestProfile() : profile);
  }

  /** Returns what all plans have used so far. */
  public synchronized QueryUsage getUsage() {
    return earlierUsage.add(getUsage(profile));
  }

  /** Returns the memory of the largest plan, or 0 before there is one. */
  public long getPlanBytes() {
    return planBytes;
  }

  public Optional<QueryStatistics> getStatistics() {
    return getProfile().map(Profile::statistics);
  }

  /**
   * Returns the part of the plan's work that is done, if it is known: see {@link
   * ProgressEstimator}.
   */
  public Optional<Double> getDoneFraction() {
    return getStatistics().filter(_ -> !isConfidential).map(_ -> doneFraction);
  }

  /** Returns the time in each phase that has begun. PLANNING includes binding. */
  public synchronized Map<Phase, Double> getPhaseSeconds() {
    Map<Phase, Double> seconds = new HashMap<>(endedPhaseSeconds);
    seconds.merge(phase, clock.getSecondsSince(phaseStartNanos), Double::sum);
    return seconds;
  }

  /** Once the query has ended, returns what completes when its profile has the last reports. */
  public CompletableFuture<?> getLastUpdate() {
    return lastUpdate;
  }

  void setLastUpdate(CompletableFuture<?> update) {
    lastUpdate = update;
  }

  public synchronized void setPhase(Phase newPhase) {
    endedPhaseSeconds = getPhaseSeconds();
    phaseStartNanos = clock.getNanoTime();
    phase = newPhase;
    hasPlanEnded |= newPhase == Phase.FINISHED;
  }

  void setPlan(OptimizedPlan newPlan) {
    long newPlanBytes = FragmentSize.estimatePlanBytes(newPlan.plan());
    synchronized (this) {
      if (hasPlanEnded) {
        earlierUsage = getUsage();
        costliestEarlierProfile = chooseCostliestProfile();
        hasPlanEnded = false;
      }
      planBytes = Math.max(planBytes, newPlanBytes);
      setProfile(newPlan, null, null);
    }
  }

  private @Nullable Profile chooseCostliestProfile() {
    return getUsage(costliestEarlierProfile).cpuSeconds()
            > getUsage(profile).cpuSeconds() + MIN_EXCESS_CPU_SECONDS
        ? costliestEarlierProfile
        : profile;
  }

  private static QueryUsage getUsage(@Nullable Profile plan) {
    return QueryUsage.of(plan == null ? null : plan.statistics());
  }

  void setProfile(
      OptimizedPlan plan, @Nullable QueryStatistics statistics, @Nullable Double fraction) {
    profile = new Profile(plan.withoutPlanner(), statistics);
    doneFraction = fraction;
  }
}
