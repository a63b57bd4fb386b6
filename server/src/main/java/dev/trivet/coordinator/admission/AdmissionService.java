package dev.trivet.coordinator.admission;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.admission.AdmissionMessages.Claim;
import dev.trivet.coordinator.admission.AdmissionMessages.Grants;
import dev.trivet.coordinator.admission.AdmissionMessages.Report;
import dev.trivet.coordinator.admission.AdmissionMessages.RequestReport;
import dev.trivet.coordinator.admission.AdmissionMessages.SuspectLock;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.Priority;
import dev.trivet.io.network.Transport;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.PeriodicTask;
import dev.trivet.node.QueryPriority;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queues this coordinator's queries until the leader admits them, and leads when it is elected. */
public final class AdmissionService implements AutoCloseable {
  /** Over all coordinators. Users below their share of it may add as many again. */
  static final int MAX_QUEUE_LENGTH = 200;

  /** Queued queries fail after this many failure timeouts without a reply from a leader. */
  private static final int LEADERLESS_TIMEOUT_FACTOR = 3;

  /** A query's entry in the queue, and then its reservation. Closing releases either. */
  public final class Ticket implements AutoCloseable {
    private final long queryId;
    private final Demand demand;
    private final Consumer<QueryPriority> priorityListener;
    private final long arrivalNanos = clock.getNanoTime();
    private final CompletableFuture<Void> admission = new CompletableFuture<>();
    private final CompletableFuture<Void> lockGrant = new CompletableFuture<>();
    private volatile @Nullable Double rank;
    private volatile SuspectLock suspectLock = SuspectLock.NONE;

    /** Used only by the thread of the reports. */
    private QueryPriority priority = QueryPriority.INITIAL;

    private Ticket(long queryId, Demand demand, Consumer<QueryPriority> priorityListener) {
      this.queryId = queryId;
      this.demand = demand;
      this.priorityListener = priorityListener;
    }

    /** Returns after the first call of the priority listener. */
    public void awaitAdmission() {
      Futures.await(admission);
    }

    /**
     * Waits until no other suspect of worker crashes runs. The query holds the lock until it ends.
     */
    public void acquireSuspectLock() {
      suspectLock = SuspectLock.REQUESTED;
      reports.trigger();
      Futures.await(lockGrant);
    }

    @Override
    public void close() {
      tickets.remove(queryId);
      reports.trigger();
    }

    private void applyLockGrant() {
      suspectLock = SuspectLock.HELD;
      lockGrant.complete(null);
    }

    private void applyGrant(double newRank, Set<Long> preemptibleIds) {
      Priority devicePriority =
          demand.sharesFairly()
              ? Priority.FAIR
              : new Priority(Priority.ServiceClass.RANKED, newRank);
      QueryPriority merged = priority.mergeWith(new QueryPriority(devicePriority, preemptibleIds));
      Double oldRank = rank;
      if (oldRank == null || !merged.equals(priority)) {
        rank = oldRank == null ? newRank : Math.max(oldRank, newRank);
        priority = merged;
        priorityListener.accept(merged);
        admission.complete(null);
        reports.trigger();
      }
    }
  }

  private final Transport transport;
  private final Clock clock;
  private final List<String> coordinatorIds;
  private final Supplier<Optional<String>> leaderFinder;
  private final NodeConfig.Timing timing;
  private final PeriodicTask reports;
  private final Map<Long, Ticket> tickets = new ConcurrentHashMap<>();
  private final AdmissionTable table; // Guarded by this.

  // Used only by the thread of the reports.
  private long sequenceNumber;
  private long lastGrantsNanos;

  /** Starts reporting to {@code coordinatorIds}, which include this node. */
  public AdmissionService(
      Transport transport,
      Clock clock,
      List<String> coordinatorIds,
      NodeConfig.Timing timing,
      Supplier<Optional<String>> leaderFinder) {
    this.transport = transport;
    this.clock = clock;
    this.coordinatorIds = coordinatorIds;
    this.timing = timing;
    this.leaderFinder = leaderFinder;
    lastGrantsNanos = clock.getNanoTime();
    table = new AdmissionTable(transport.getNodeId(), toSeconds(timing.failureTimeout()) / 2);
    reports =
        new PeriodicTask(
            "query-admission", timing.heartbeatInterval().dividedBy(4), this::sendReport);
    transport.registerOnEventLoop(Report.class, this::acceptReport);
    transport.registerOnEventLoop(
        RequestReport.class,
        _ -> {
          reports.trigger();
          return true;
        });
    transport.addDisconnectListener((nodeId, _) -> acceptDisconnect(nodeId));
    reports.start();
  }

  /**
   * Queues a query, or throws INSUFFICIENT_RESOURCES if the queue is full.
   *
   * @param priorityListener gets the query's priority and each change of it; it must not block
   */
  public synchronized Ticket enqueueQuery(
      long queryId, Demand demand, Consumer<QueryPriority> priorityListener) {
    if (isQueueFull(demand.user().userId())) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the query queue is full (%d queries are waiting); try again later"
              .formatted(MAX_QUEUE_LENGTH));
    }
    Ticket ticket = new Ticket(queryId, demand, priorityListener);
    tickets.put(queryId, ticket);
    reports.trigger();
    return ticket;
  }

  /** Returns the load as of the latest reports, without a call. */
  public synchronized ClusterLoad getLoad() {
    return table.getLoad();
  }

  /** Returns whether the running queries have planned more memory than there is. */
  public synchronized boolean isMemoryOvercommitted() {
    return table.isMemoryOvercommitted();
  }

  /** Returns whether the latest reports list a running query besides {@code queryId}. */
  public synchronized boolean hasOtherRunningQueries(long queryId) {
    return table.hasOtherRunningQueries(queryId);
  }

  @Override
  public void close() {
    reports.close();
  }

  /**
   * Reports are sequential and a late reply is dropped. So a report that names a new leader lists
   * every grant of the old one that this coordinator will ever apply.
   */
  private void sendReport() {
    String leaderId = leaderFinder.get().orElse(null);
    Report report =
        new Report(
            transport.getNodeId(),
            transport.getIncarnation(),
            ++sequenceNumber,
            leaderId,
            tickets.values().stream().map(this::createClaim).toList());
    CompletableFuture<Grants> reply = transport.callAll(coordinatorIds, report).get(leaderId);
    Grants grants = reply == null ? null : awaitGrants(reply);
    if (grants == null) {
      failQueuedQueriesAfterTimeout();
      return;
    }
    lastGrantsNanos = clock.getNanoTime();
    grants
        .ranks()
        .forEach(
            (queryId, rank) ->
                Optional.ofNullable(tickets.get(queryId))
                    .ifPresent(
                        t ->
                            t.applyGrant(
                                rank, grants.preemptibleIds().getOrDefault(queryId, Set.of()))));
    for (long queryId : grants.lockHolderIds()) {
      Optional.ofNullable(tickets.get(queryId)).ifPresent(Ticket::applyLockGrant);
    }
  }

  /** The shares leave room for one more user, so that no user's queries can refuse another's. */
  private boolean isQueueFull(long userId) {
    List<Long> userIds =
        Stream.concat(
                tickets.values().stream()
                    .filter(ticket -> ticket.rank == null)
                    .map(ticket -> ticket.demand),
                table.listRemoteQueuedDemands().stream())
            .map(demand -> demand.user().userId())
            .toList();
    long shareLength = Math.max(1, MAX_QUEUE_LENGTH / (userIds.stream().distinct().count() + 1));
    return userIds.size()
        >= (Collections.frequency(userIds, userId) < shareLength ? 2 : 1) * MAX_QUEUE_LENGTH;
  }

  private Claim createClaim(Ticket ticket) {
    return new Claim(
        ticket.queryId,
        ticket.demand,
        clock.getSecondsSince(ticket.arrivalNanos),
        ticket.rank,
        ticket.suspectLock);
  }

  private @Nullable Grants awaitGrants(CompletableFuture<Grants> reply) {
    try {
      // Shorter than the lease, but long enough that a slow leader's grants are not all dropped.
      return Futures.await(reply, timing.failureTimeout().dividedBy(3));
    } catch (TrivetException _) {
      return null; // The next report repeats the request.
    }
  }

  private void failQueuedQueriesAfterTimeout() {
    double timeoutSeconds = LEADERLESS_TIMEOUT_FACTOR * toSeconds(timing.failureTimeout());
    for (Ticket ticket : tickets.values()) {
      if (clock.getSecondsSince(Math.max(lastGrantsNanos, ticket.arrivalNanos)) > timeoutSeconds) {
        TrivetException error =
            new TrivetException(
                SqlState.CANNOT_CONNECT_NOW,
                "cannot admit the query: no leading coordinator has replied for %.0f s"
                    .formatted(timeoutSeconds));
        ticket.admission.completeExceptionally(error);
        if (ticket.suspectLock == SuspectLock.REQUESTED) {
          ticket.lockGrant.completeExceptionally(error);
        }
      }
    }
  }

  private Grants acceptReport(Report report) {
    Set<String> changedIds;
    Grants grants;
    synchronized (this) {
      table.advanceTime(clock.getNanoTime() / 1e9);
      table.applyReport(report);
      changedIds =
          transport.getNodeId().equals(report.leaderId()) ? table.scheduleQueries() : Set.of();
      grants = table.getGrants(report.coordinatorId());
    }
    transport.callAll(
        changedIds.stream().filter(id -> !id.equals(report.coordinatorId())).toList(),
        new RequestReport());
    return grants;
  }

  /** A coordinator that is still alive reports again within a quarter of the shortened lease. */
  private synchronized void acceptDisconnect(String nodeId) {
    table.shortenLease(nodeId, toSeconds(timing.heartbeatInterval()));
  }

  private static double toSeconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }
}
