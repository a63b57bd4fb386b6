package dev.trivet.catalog.raft;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogClock;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.raft.RaftMember.ReadVersion;
import dev.trivet.catalog.raft.RaftMember.SubmitEntry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Request;
import dev.trivet.io.message.Serialization;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Groups;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog on one coordinator. It forwards to the leader, and retries across elections. */
public final class RaftCatalog implements Catalog, AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final int ELECTION_TIMEOUTS_PER_FAILURE_TIMEOUT = 6;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A follower stores a part of a multipart commit well within an election timeout. */
  private static final int PART_BYTES = 2 << 20;

  private record Attempt(String leaderId, QuorumDeadline deadline) {}

  private record UncheckedClock(Clock clock) implements CatalogClock {
    @Override
    public void checkLocalClock() {}

    @Override
    public OptionalLong findCommitMicros() {
      return OptionalLong.of(clock.getEpochMicros());
    }

    @Override
    public long getRetentionMicros() {
      return clock.getEpochMicros();
    }
  }

  /** Leaves room to add a version. */
  private final long idOffset =
      new SecureRandom()
          .nextLong(CatalogHistory.MIN_ID_OFFSET, Long.MAX_VALUE - CatalogHistory.MIN_ID_OFFSET);

  private final long startOffset = CatalogHistory.toStartOffset(idOffset);
  private final Transport transport;
  private final Clock clock;
  private final List<String> memberIds;
  private final Duration quorumTimeout;
  private final MemberSupervisor supervisor;
  private final SnapshotLeases leases = new SnapshotLeases();
  private volatile Consumer<Set<Long>> rollbackCheck = _ -> {};
  private volatile Function<Map<String, Long>, Runnable> leaseChecks = _ -> () -> {};
  private volatile CatalogClock catalogClock;
  private volatile long limitBytes = CatalogSizeLimit.DEFAULT_BYTES;
  private volatile boolean hasCaughtUp;
  private volatile boolean hasSavedOwnEntry;

  /** Starts this node's member of the group {@code memberIds}, with its log on {@code disk}. */
  public RaftCatalog(
      Transport transport,
      Disk disk,
      Clock clock,
      List<String> memberIds,
      Duration failureTimeout) {
    this.transport = transport;
    this.clock = clock;
    catalogClock = new UncheckedClock(clock);
    this.memberIds = memberIds;
    Duration electionTimeout = failureTimeout.dividedBy(ELECTION_TIMEOUTS_PER_FAILURE_TIMEOUT);
    quorumTimeout = failureTimeout.plus(electionTimeout.multipliedBy(2));
    supervisor = new MemberSupervisor(transport, disk, memberIds, electionTimeout);
  }

  @Override
  public CatalogSnapshot openSnapshot() {
    Map<String, Long> incarnations = new HashMap<>();
    CatalogSnapshot leased =
        leases.openSnapshot(
            getLocalState(), () -> retryOnLeader(attempt -> readState(attempt, incarnations)));
    hasCaughtUp = true;
    Runnable leaseCheck = leaseChecks.apply(incarnations);
    return new CatalogSnapshot(
        leased.getState(),
        leased::close,
        () -> {
          rollbackCheck.accept(Set.copyOf(incarnations.values()));
          leaseCheck.run();
        });
  }

  @Override
  public CatalogSnapshot openTableSnapshot(Function<CatalogSnapshot, Table> selectTable) {
    return leases.openSnapshot(
        getLocalState(),
        () -> {
          try (CatalogSnapshot snapshot = openSnapshot()) {
            snapshot.checkNotBehind();
            Stream<Table> emptyTables =
                snapshot.getTables().stream()
                    .map(
                        table ->
                            Table.createEmpty(table.id(), table.name(), table.layout())
                                .withProperties(table.properties()));
            return snapshot
                .getState()
                .replaceTables(
                    Stream.concat(emptyTables, Stream.of(selectTable.apply(snapshot))).toList(),
                    List.of());
          }
        });
  }

  @Override
  public long commitChanges(List<? extends Change> changes) {
    return commitEntry(changes, null);
  }

  @Override
  public long commitInParts(List<? extends Change> changes, long loadId) {
    List<List<Change>> parts =
        Groups.cutByWeight(
            List.<Change>copyOf(changes),
            change -> Serialization.toBytes(change).length,
            PART_BYTES);
    long version = 0;
    for (int index = 0; index < parts.size(); index++) {
      version = commitEntry(parts.get(index), new CatalogEntry.Part(loadId, index, parts.size()));
    }
    return version;
  }

  private long commitEntry(List<? extends Change> changes, CatalogEntry.@Nullable Part part) {
    Futures.checkInterrupted();
    boolean isExempt = part == null && CatalogSizeLimit.isExempt(changes, getLocalState());
    SubmitEntry request =
        new SubmitEntry(
            encodeEntry(idOffset, changes, part),
            isExempt ? CatalogSizeLimit.UNLIMITED : limitBytes);
    AtomicBoolean mayBeAppended = new AtomicBoolean();
    CatalogEntry.Outcome outcome;
    try {
      outcome = retryOnLeader(attempt -> submitEntry(attempt, request, mayBeAppended));
    } catch (TrivetException e) {
      if (!mayBeAppended.get() || (part != null && !part.isLast())) {
        throw e;
      }
      throw new TrivetException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the commit may or may not take effect: " + e.getMessage(),
          e);
    }
    return outcome.getVersionOrThrow();
  }

  @Override
  public long getIdOffset() {
    return idOffset;
  }

  @Override
  public CatalogClock getClock() {
    return catalogClock;
  }

  @Override
  public CatalogState getLocalState() {
    return findStateMachine().map(CatalogStateMachine::getState).orElse(CatalogState.EMPTY);
  }

  /** Commits that workers have stored this process's start entry. */
  public void confirmStart() {
    SubmitEntry request =
        new SubmitEntry(
            encodeEntry(CatalogHistory.toConfirmationOffset(idOffset), List.of(), null));
    var _ = retryOnLeader(attempt -> callLeader(attempt, request));
  }

  public boolean isLeader() {
    return supervisor.findMember().filter(RaftMember::isLeader).isPresent();
  }

  public Optional<String> findLeaderId() {
    return supervisor.findMember().flatMap(RaftMember::findLeaderId);
  }

  public boolean isAbstaining() {
    return supervisor.isAbstaining();
  }

  /** Returns whether a quorum has confirmed this copy since the start, and a leader is known. */
  public boolean isReady() {
    return hasCaughtUp && findLeaderId().isPresent();
  }

  /** Returns whether a disk operation of this member has outlasted the failure timeout. */
  public boolean isDiskStalled() {
    return supervisor.findMember().filter(RaftMember::isDiskStalled).isPresent();
  }

  public SnapshotLeases getLeases() {
    return leases;
  }

  /** Sets the check of a snapshot, by the incarnations of the quorum that has confirmed it. */
  public void setRollbackCheck(Consumer<Set<Long>> check) {
    rollbackCheck = check;
  }

  /**
   * Sets the source of each new snapshot's check that this coordinator may serve it. It gets the
   * incarnations of the confirming quorum, by node id.
   */
  public void setLeaseChecks(Function<Map<String, Long>, Runnable> checks) {
    leaseChecks = checks;
  }

  /** Replaces the local clock as the source of the entries' times. */
  public void setClock(CatalogClock newClock) {
    catalogClock = newClock;
  }

  /** Replaces the size of the catalog up to which this coordinator's commits may add to it. */
  public void setLimitBytes(long newLimitBytes) {
    limitBytes = newLimitBytes;
  }

  /** Lets the other coordinators elect a leader among themselves. */
  public void resignLeadership(String reason) {
    supervisor.findMember().ifPresent(member -> member.resignLeadership(reason));
  }

  /** Makes this follower a candidate, although the leader may be alive. */
  public void startElection(String reason) {
    supervisor.findMember().ifPresent(member -> member.startElection(reason));
  }

  /** Sets or clears the error with which this leader fails reads while the catalog is empty. */
  public void refuseRequests(@Nullable String reason) {
    supervisor.findMember().ifPresent(member -> member.refuseRequests(reason));
  }

  @Override
  public void close() throws IOException {
    supervisor.close();
  }

  private Optional<CatalogStateMachine> findStateMachine() {
    return supervisor.findMember().map(RaftMember::getStateMachine);
  }

  private byte[] encodeEntry(
      long offset, List<? extends Change> changes, CatalogEntry.@Nullable Part part) {
    CatalogEntry entry =
        new CatalogEntry(
            UUID.randomUUID(),
            offset,
            getLocalState().version(),
            List.copyOf(changes),
            chooseEntryMicros(),
            part);
    try {
      return StoredFormat.encode(entry, RaftSettings.MAX_ENTRY_BYTES);
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction's catalog entry is over the limit of %d bytes; commit fewer loads or definitions"
              .formatted(RaftSettings.MAX_ENTRY_BYTES),
          e);
    }
  }

  /** With 0, an entry gets the time just after its predecessor's, so the first needs a real one. */
  private long chooseEntryMicros() {
    if (getLocalState().retention().commitMicros() == 0) {
      try {
        catalogClock.checkLocalClock();
      } catch (TrivetException _) {
        // The check has collected the other nodes' times, which replace the local one.
        Futures.checkInterrupted();
      }
    }
    return catalogClock.findCommitMicros().orElse(0);
  }

  /**
   * A process serves only states that contain an entry of its own, and commits an empty one if
   * needed. A restored catalog has thereby diverged from the one that it replaces before anyone
   * reads it. As a mere prefix, it would look like an old copy that must catch up.
   */
  private CatalogState readState(Attempt attempt, Map<String, Long> incarnations) {
    CatalogState state = awaitLeaderVersion(attempt, incarnations);
    if (hasSavedOwnEntry || state.version() == 0) {
      return state;
    }
    if (!hasOwnEntry(state)) {
      var _ = callLeader(attempt, new SubmitEntry(encodeEntry(startOffset, List.of(), null)));
      state = awaitLeaderVersion(attempt, incarnations);
    }
    if (!hasOwnEntry(state)) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW, "its copy of the catalog lacks its own first entry");
    }
    supervisor.findMember().ifPresent(RaftMember::saveHistory);
    hasSavedOwnEntry = true;
    return state;
  }

  private boolean hasOwnEntry(CatalogState state) {
    return state.history().lastVersions().containsKey(startOffset);
  }

  /** Sets {@code incarnations} to the confirming quorum. */
  private CatalogState awaitLeaderVersion(Attempt attempt, Map<String, Long> incarnations) {
    RaftMember.ConfirmedVersion confirmed = callLeader(attempt, new ReadVersion());
    incarnations.clear();
    incarnations.putAll(confirmed.incarnations());
    long version = confirmed.version();
    // Asking again would name a newer version, which a copy that lags might never reach in time.
    do {
      CatalogStateMachine machine = findStateMachine().orElseThrow(this::createNoLeaderError);
      if (machine.awaitVersion(version, POLL_INTERVAL)) {
        return machine.getState();
      }
    } while (!attempt.deadline.hasPassed());
    throw new TrivetException(
        SqlState.CANNOT_CONNECT_NOW, "it has not yet received catalog version " + version);
  }

  private CatalogEntry.Outcome submitEntry(
      Attempt attempt, SubmitEntry request, AtomicBoolean mayBeAppended) {
    try {
      return callLeader(attempt, request);
    } catch (TrivetException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW
          && e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED
          && e.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        mayBeAppended.set(true);
      }
      throw e;
    }
  }

  /** Never repeats a call to a leader that is only slow, which would add to its backlog. */
  private <R> R callLeader(Attempt attempt, Request<R> request) {
    CompletableFuture<R> reply = transport.call(attempt.leaderId, request);
    try {
      while (!Futures.awaitQuietly(List.of(reply), POLL_INTERVAL)) {
        if (attempt.deadline.hasPassed() || !findLeaderId().equals(Optional.of(attempt.leaderId))) {
          throw new TrivetException(
              SqlState.CONNECTION_FAILURE, "leader " + attempt.leaderId + " does not answer");
        }
      }
      return Futures.await(reply);
    } finally {
      reply.cancel(false);
    }
  }

  private <R> R retryOnLeader(Function<Attempt, R> operation) {
    // Two replaced processes would be a quorum among themselves.
    if (transport.isRefused()) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "another process has replaced coordinator %s; stop this one"
              .formatted(transport.getNodeId()));
    }
    QuorumDeadline deadline = new QuorumDeadline(transport, clock, memberIds, quorumTimeout);
    while (true) {
      try {
        String leaderId = findLeaderId().orElseThrow(this::createNoLeaderError);
        return operation.apply(new Attempt(leaderId, deadline));
      } catch (TrivetException e) {
        if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW
            && e.getSqlState() != SqlState.CONNECTION_FAILURE) {
          throw e;
        }
        if (deadline.hasPassed()) {
          throw new TrivetException(
              SqlState.CANNOT_CONNECT_NOW,
              "coordinator %s has no quorum: %s".formatted(transport.getNodeId(), e.getMessage()),
              e);
        }
        clock.sleep(RETRY_DELAY);
      }
    }
  }

  private TrivetException createNoLeaderError() {
    return new TrivetException(SqlState.CANNOT_CONNECT_NOW, supervisor.explainMissingLeader());
  }
}
