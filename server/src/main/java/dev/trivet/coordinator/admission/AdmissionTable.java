package dev.trivet.coordinator.admission;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.trivet.coordinator.admission.AdmissionMessages.Claim;
import dev.trivet.coordinator.admission.AdmissionMessages.Grants;
import dev.trivet.coordinator.admission.AdmissionMessages.Report;
import dev.trivet.coordinator.admission.AdmissionMessages.SuspectLock;
import dev.trivet.optimizer.cost.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One coordinator's copy of all reports, and the decisions that it takes as the leader. Queries are
 * admitted and ranked by {@link UserCredits}, and those of one user by least remaining work, with
 * aging. It does no I/O and is not thread-safe.
 */
final class AdmissionTable {
  /** More would shrink each query's share of the exchange buffers without adding throughput. */
  static final int MAX_RUNNING_COUNT = 6;

  /** A query behind this many running ones would find no resource idle, so it stays queued. */
  static final int MAX_AHEAD_COUNT = 3;

  /** A small query that has run this long was mispredicted, and gives up its slot. */
  static final double MAX_SMALL_RUNNING_SECONDS = 2;

  /** The most small queries that run without a slot. */
  static final int MAX_OVERDUE_COUNT = 32;

  /** The seconds of remaining work that one second of waiting for other queries cancels. */
  private static final double AGING_RATE = 0.5;

  /** However long a query has waited, one with this many times less work passes it at first. */
  private static final double PASSING_FACTOR = 3;

  /** A query that exceeds its prediction is assumed to need this part of its service again. */
  private static final double MIN_REMAINING_FRACTION = 0.25;

  /** Beyond this multiple of its prediction, a query ages only from when it was last served. */
  private static final double MAX_OVERRUN_FACTOR = 4;

  /** A preemption discards work, so it must save this wait, plus a multiple of the query's time. */
  private static final double MIN_SAVED_SECONDS = 10;

  private static final double MIN_SAVED_FACTOR = 4;

  private static final class Entry {
    final long queryId;
    final String coordinatorId;
    final Demand demand;
    double arrivalSeconds;
    double servedSeconds;
    double runningSeconds;

    /** The time for which it had its user's lowest sort key, and another of them was served. */
    double passedSeconds;

    boolean isAdmitted;
    SuspectLock suspectLock = SuspectLock.NONE;

    /** The virtual finish time, which orders the queries of different users. */
    double finishTime;

    /** The queued and running queries of its user. */
    long userQueryCount;

    /** Only ever increases, so a worker can order the values that it receives. */
    double rank = Double.NEGATIVE_INFINITY;

    Entry(Claim claim, String coordinatorId, double nowSeconds) {
      this.coordinatorId = coordinatorId;
      queryId = claim.queryId();
      demand = claim.demand();
      arrivalSeconds = nowSeconds - claim.ageSeconds();
    }

    /** A query that may never end must not stay ahead of new ones for having waited long ago. */
    void addService(double startSeconds, double endSeconds) {
      servedSeconds += endSeconds - startSeconds;
      if (!demand.sharesFairly()
          && servedSeconds > MAX_OVERRUN_FACTOR * demand.predictedSeconds()) {
        arrivalSeconds = endSeconds - servedSeconds;
      }
    }

    boolean isOverdue() {
      return demand.fitsInHeadroom() && isAdmitted && runningSeconds > MAX_SMALL_RUNNING_SECONDS;
    }

    long getUserId() {
      return demand.user().userId();
    }

    /** Returns whether the user of this query has several, and more for its weight than another. */
    boolean exceedsShareOf(Entry other) {
      return userQueryCount > 1
          && getUserId() != other.getUserId()
          && userQueryCount * other.demand.user().weight()
              > other.userQueryCount * demand.user().weight();
    }

    boolean precedes(Entry other) {
      return finishTime < other.finishTime;
    }

    /**
     * Returns the remaining work below which a query passes this one despite its sort key. The
     * bound halves whenever this query has been passed for its own length, so it cannot starve.
     */
    double computePassingSeconds() {
      double halvingCount = passedSeconds / Math.max(demand.predictedSeconds(), servedSeconds);
      return demand.sharesFairly()
          ? 0
          : getRemainingSeconds() / (PASSING_FACTOR * Math.pow(2, halvingCount));
    }

    /** Returns whether this query may take the slot and the memory of {@code other}. */
    boolean mayPreempt(Entry other) {
      // A query beyond its prediction is assumed to need the excess again.
      double excessSeconds = other.servedSeconds - other.demand.predictedSeconds();
      boolean savesLongWait =
          Math.abs(excessSeconds)
              > MIN_SAVED_SECONDS + MIN_SAVED_FACTOR * demand.predictedSeconds();
      // Wrong row counts make a query exceed its planned memory as well as its predicted time.
      boolean mayHaveLostReservation =
          isAdmitted
              && excessSeconds
                  > Math.max(other.demand.predictedSeconds(), 2 * demand.predictedSeconds());
      return other.isAdmitted
          && !demand.sharesFairly()
          && precedes(other)
          && (other.exceedsShareOf(this)
              || (!other.demand.sharesFairly()
                  && (!demand.fitsInHeadroom() || isOverdue())
                  && (savesLongWait || mayHaveLostReservation)));
    }

    /** Omits the aging term of the current time, which is the same for all entries. */
    double computeSortKey() {
      if (demand.sharesFairly()) {
        return AGING_RATE * arrivalSeconds;
      }
      return getRemainingSeconds() + AGING_RATE * (arrivalSeconds + servedSeconds);
    }

    double getRemainingSeconds() {
      return Math.max(
          demand.predictedSeconds() - servedSeconds, MIN_REMAINING_FRACTION * servedSeconds);
    }
  }

  private record Lease(Report report, double expirySeconds, Map<Long, Entry> entries) {}

  private final String localId;
  private final double leaseSeconds;
  private final Map<String, Lease> leases = new HashMap<>();
  private final UserCredits credits = new UserCredits();
  private double nowSeconds;

  AdmissionTable(String localId, double leaseSeconds) {
    this.localId = localId;
    this.leaseSeconds = leaseSeconds;
  }

  /** Counts the time since the last call as service of the first query, and ends expired leases. */
  void advanceTime(double newSeconds) {
    streamRunningEntries()
        .min(comparingDouble(entry -> entry.rank))
        .ifPresent(
            first -> {
              streamEntries()
                  .filter(entry -> entry.getUserId() == first.getUserId())
                  .min(comparingDouble(Entry::computeSortKey))
                  .filter(entry -> !entry.equals(first))
                  .ifPresent(entry -> entry.passedSeconds += newSeconds - nowSeconds);
              first.addService(nowSeconds, newSeconds);
              credits.addService(
                  first.getUserId(),
                  newSeconds - nowSeconds,
                  streamEntries().map(entry -> entry.demand).toList());
            });
    streamRunningEntries().forEach(entry -> entry.runningSeconds += newSeconds - nowSeconds);
    nowSeconds = newSeconds;
    leases.values().removeIf(lease -> lease.expirySeconds < nowSeconds);
  }

  /** Replaces a coordinator's queries and renews its lease, unless a later report has arrived. */
  void applyReport(Report report) {
    Lease previous = leases.get(report.coordinatorId());
    if (previous != null
        && previous.report.incarnation() == report.incarnation()
        && previous.report.sequenceNumber() > report.sequenceNumber()) {
      return;
    }
    Map<Long, Entry> entries = new HashMap<>();
    for (Claim claim : report.claims()) {
      Entry known = previous == null ? null : previous.entries.get(claim.queryId());
      Entry entry = known == null ? new Entry(claim, report.coordinatorId(), nowSeconds) : known;
      // A grant whose reply was lost stays valid only while this coordinator leads.
      entry.isAdmitted =
          claim.rank() != null || (entry.isAdmitted && localId.equals(report.leaderId()));
      if (entry.suspectLock != SuspectLock.HELD || !localId.equals(report.leaderId())) {
        entry.suspectLock = claim.suspectLock();
      }
      entry.rank = claim.rank() == null ? entry.rank : Math.max(entry.rank, claim.rank());
      entries.put(claim.queryId(), entry);
    }
    leases.put(report.coordinatorId(), new Lease(report, nowSeconds + leaseSeconds, entries));
  }

  /** Ends a coordinator's lease within {@code seconds}, unless it reports again. */
  void shortenLease(String coordinatorId, double seconds) {
    leases.computeIfPresent(
        coordinatorId,
        (_, lease) ->
            new Lease(
                lease.report, Math.min(lease.expirySeconds, nowSeconds + seconds), lease.entries));
  }

  /**
   * Admits and ranks queries, unless a coordinator may still be applying another leader's grants.
   *
   * @return the coordinators whose {@link #getGrants} have changed
   */
  Set<String> scheduleQueries() {
    if (leases.values().stream()
        .map(lease -> lease.report.leaderId())
        .anyMatch(leaderId -> leaderId != null && !leaderId.equals(localId))) {
      return Set.of();
    }
    List<Entry> ordered = orderEntries();
    Set<String> changedIds = new HashSet<>();
    // Small and large queries have separate queues and limits, so neither blocks the other.
    ordered.stream()
        .collect(partitioningBy(entry -> entry.demand.fitsInHeadroom()))
        .values()
        .forEach(queue -> changedIds.addAll(admitQueries(queue)));
    changedIds.addAll(assignRanks(ordered.stream().filter(entry -> entry.isAdmitted).toList()));
    grantSuspectLock(ordered).ifPresent(changedIds::add);
    return changedIds;
  }

  Grants getGrants(String coordinatorId) {
    List<Entry> running =
        streamRunningEntries().filter(entry -> entry.coordinatorId.equals(coordinatorId)).toList();
    return new Grants(
        running.stream().collect(toMap(entry -> entry.queryId, entry -> entry.rank)),
        running.stream().collect(toMap(entry -> entry.queryId, this::findPreemptibleIds)),
        listLockHolderIds());
  }

  boolean isMemoryOvercommitted() {
    return sumRunningMemoryFractions(false) > 1;
  }

  boolean hasOtherRunningQueries(long queryId) {
    return streamRunningEntries().anyMatch(entry -> entry.queryId != queryId);
  }

  List<Demand> listRemoteQueuedDemands() {
    return streamEntries()
        .filter(entry -> !entry.isAdmitted && !entry.coordinatorId.equals(localId))
        .map(entry -> entry.demand)
        .toList();
  }

  ClusterLoad getLoad() {
    return new ClusterLoad(
        (int) streamRunningEntries().count(),
        (int) streamEntries().filter(entry -> !entry.isAdmitted).count(),
        getFreeMemoryFraction(),
        streamEntries().map(entry -> entry.demand.work()).reduce(Work.NONE, Work::add));
  }

  /**
   * Interleaves the users' queries. Those of one user keep their {@link #orderOwnEntries order}.
   */
  private List<Entry> orderEntries() {
    List<Entry> ordered = streamEntries().sorted(comparingDouble(Entry::computeSortKey)).toList();
    for (List<Entry> own :
        ordered.stream().collect(Collectors.groupingBy(Entry::getUserId)).values()) {
      double workSeconds = 0;
      for (Entry entry : orderOwnEntries(own)) {
        workSeconds += entry.getRemainingSeconds();
        entry.finishTime = credits.computeFinishTime(own.getFirst().demand.user(), workSeconds);
        entry.userQueryCount = own.size();
      }
    }
    return ordered.stream().sorted(comparingDouble(entry -> entry.finishTime)).toList();
  }

  /** Takes one user's queries by sort key, and moves each before those that it may pass. */
  private static List<Entry> orderOwnEntries(List<Entry> sorted) {
    List<Entry> ordered = new ArrayList<>();
    List<Double> passingSeconds = new ArrayList<>();
    for (Entry entry : sorted) {
      int index = ordered.size();
      while (index > 0
          && !entry.demand.sharesFairly()
          && entry.getRemainingSeconds() < passingSeconds.get(index - 1)) {
        index--;
      }
      ordered.add(index, entry);
      passingSeconds.add(index, entry.computePassingSeconds());
    }
    return ordered;
  }

  /** A user's first query always fits, because its plan was made for the user's memory limit. */
  private boolean exceedsUserLimits(Entry entry) {
    UserShare user = entry.demand.user();
    List<Entry> running =
        streamRunningEntries().filter(other -> other.getUserId() == user.userId()).toList();
    return !running.isEmpty()
        && (running.size() >= user.maxRunningCount()
            || entry.demand.memoryFraction()
                    + running.stream().mapToDouble(other -> other.demand.memoryFraction()).sum()
                > user.maxMemoryFraction());
  }

  /**
   * A query passes one that does not fit only if it will also fit beside that one and all others
   * between them, so that smaller queries cannot starve a large one.
   */
  private Set<String> admitQueries(List<Entry> ordered) {
    Set<String> changedIds = new HashSet<>();
    long runningCount =
        ordered.stream().filter(entry -> entry.isAdmitted).count()
            - ordered.stream().filter(Entry::isOverdue).limit(MAX_OVERDUE_COUNT).count();
    Set<Long> limitedUserIds = new HashSet<>();
    int aheadCount = 0;
    // The queries from the first one that stays queued.
    List<Demand> passedDemands = new ArrayList<>();
    for (Entry entry : ordered) {
      if (!entry.isAdmitted) {
        if (limitedUserIds.contains(entry.getUserId()) || exceedsUserLimits(entry)) {
          limitedUserIds.add(entry.getUserId());
          continue;
        }
        long preemptibleCount =
            ordered.stream().filter(entry::mayPreempt).limit(MAX_AHEAD_COUNT).count();
        if (runningCount - preemptibleCount >= MAX_RUNNING_COUNT
            || !entry.demand.mayPass(passedDemands)) {
          break;
        }
        if (!canAdmit(entry, aheadCount)) {
          passedDemands.add(entry.demand);
          continue;
        }
        entry.isAdmitted = true;
        runningCount++;
        changedIds.add(entry.coordinatorId);
      }
      if (!passedDemands.isEmpty()) {
        passedDemands.add(entry.demand);
      }
      aheadCount++;
    }
    return changedIds;
  }

  /** Returns the coordinator of the new holder, if the lock was free and requested. */
  private Optional<String> grantSuspectLock(List<Entry> ordered) {
    for (Entry entry : ordered) {
      if (entry.suspectLock == SuspectLock.REQUESTED && listLockHolderIds().isEmpty()) {
        entry.suspectLock = SuspectLock.HELD;
        return Optional.of(entry.coordinatorId);
      }
    }
    return Optional.empty();
  }

  private List<Long> listLockHolderIds() {
    return streamEntries()
        .filter(entry -> entry.suspectLock == SuspectLock.HELD)
        .map(entry -> entry.queryId)
        .toList();
  }

  private boolean canAdmit(Entry entry, int aheadCount) {
    Demand demand = entry.demand;
    if (demand.fitsInHeadroom()) {
      return sumRunningMemoryFractions(true) + demand.memoryFraction()
          <= MAX_RUNNING_COUNT * Demand.MAX_SMALL_MEMORY_FRACTION;
    }
    List<Entry> running =
        streamRunningEntries().filter(other -> !other.demand.fitsInHeadroom()).toList();
    double keptFraction =
        running.stream()
            .filter(other -> !entry.mayPreempt(other))
            .mapToDouble(other -> other.demand.memoryFraction())
            .sum();
    double planFraction = running.stream().mapToDouble(other -> other.demand.planFraction()).sum();
    return demand.memoryFraction() <= 1 - keptFraction
        && demand.planFraction() <= 1 - planFraction
        && (demand.sharesFairly() || aheadCount < MAX_AHEAD_COUNT);
  }

  private Set<Long> findPreemptibleIds(Entry entry) {
    return streamEntries().filter(entry::mayPreempt).map(other -> other.queryId).collect(toSet());
  }

  private double getFreeMemoryFraction() {
    return Math.max(0, 1 - sumRunningMemoryFractions(false));
  }

  private double sumRunningMemoryFractions(boolean fitsInHeadroom) {
    return streamRunningEntries()
        .filter(entry -> entry.demand.fitsInHeadroom() == fitsInHeadroom)
        .mapToDouble(entry -> entry.demand.memoryFraction())
        .sum();
  }

  /** Keeps each rank that is in order, because a change costs a message to every worker. */
  private static List<String> assignRanks(List<Entry> ordered) {
    List<String> changedIds = new ArrayList<>();
    double previousRank =
        ordered.stream().mapToDouble(entry -> entry.rank).filter(Double::isFinite).min().orElse(0)
            - 2;
    for (Entry entry : ordered) {
      if (entry.rank <= previousRank) {
        entry.rank = (previousRank + findNextRank(ordered, previousRank)) / 2;
        changedIds.add(entry.coordinatorId);
      }
      previousRank = entry.rank;
    }
    return changedIds;
  }

  private static double findNextRank(List<Entry> entries, double rank) {
    return entries.stream()
        .mapToDouble(entry -> entry.rank)
        .filter(other -> other > rank)
        .min()
        .orElse(rank + 2);
  }

  private Stream<Entry> streamRunningEntries() {
    return streamEntries().filter(entry -> entry.isAdmitted);
  }

  private Stream<Entry> streamEntries() {
    return leases.values().stream().flatMap(lease -> lease.entries.values().stream());
  }
}
