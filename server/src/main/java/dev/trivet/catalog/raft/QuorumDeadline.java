package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.RaftMember.GetLeader;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The deadline of one catalog request. It is renewed while a quorum of members answers, since the
 * request then waits only for slow disks. One thread uses it.
 */
final class QuorumDeadline {
  /** Bounds the wait for a quorum whose disks never complete a write. */
  private static final int MAX_TIMEOUT_COUNT = 15;

  private static final int PROBES_PER_TIMEOUT = 8;

  private final Transport transport;
  private final Clock clock;
  private final List<String> memberIds;
  private final long intervalNanos;
  private Map<String, CompletableFuture<String>> probes = Map.of();
  private long nextProbeNanos;
  private int intervalCount;
  private int unansweredCount;

  QuorumDeadline(Transport transport, Clock clock, List<String> memberIds, Duration timeout) {
    this.transport = transport;
    this.clock = clock;
    this.memberIds = memberIds;
    intervalNanos = timeout.toNanos() / PROBES_PER_TIMEOUT;
    nextProbeNanos = clock.getNanoTime() + intervalNanos;
  }

  /**
   * Also sends the probes, so a waiting caller must poll it. Time is counted in probes, so that a
   * pause of this process does not use it up.
   */
  boolean hasPassed() {
    if (clock.getNanoTime() - nextProbeNanos >= 0) {
      nextProbeNanos = clock.getNanoTime() + intervalNanos;
      intervalCount++;
      unansweredCount = hasQuorumAnswered() ? 0 : unansweredCount + 1;
      probes.values().forEach(probe -> probe.cancel(false));
      probes = transport.callAll(memberIds, new GetLeader());
    }
    return unansweredCount >= PROBES_PER_TIMEOUT
        || intervalCount >= MAX_TIMEOUT_COUNT * PROBES_PER_TIMEOUT;
  }

  /** The quorum must include this member, and every leader that one of its members follows. */
  private boolean hasQuorumAnswered() {
    Map<String, String> leaderIds = Futures.getResults(probes);
    return 2 * leaderIds.size() > memberIds.size()
        && leaderIds.containsKey(transport.getNodeId())
        && leaderIds.keySet().containsAll(leaderIds.values());
  }
}
