package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.HistoryGuard.LogSummary;
import dev.trivet.catalog.raft.RestartGuard.GetLogPosition;
import dev.trivet.catalog.raft.RestartGuard.LogPosition;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.CatalogHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as the leader is known to be gone. Raft is safe whenever an election
 * starts, and the election timeout remains for every case that this class misses.
 */
final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  private final Transport transport;
  private final RaftServer.Division division;
  private final List<String> peerIds;
  private final Duration timeout;
  private final AtomicBoolean isCheckingLeader = new AtomicBoolean();

  Elections(
      Transport transport, RaftServer.Division division, List<String> peerIds, Duration timeout) {
    this.transport = transport;
    this.division = division;
    this.peerIds = peerIds;
    this.timeout = timeout;
  }

  /** Makes a follower a candidate at once. */
  static void startElection(RaftServer.Division division) {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      return;
    }
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    RaftRpcRequestProto.Builder header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId((leaderId == null ? division.getId() : leaderId).toByteString())
            .setReplyId(division.getId().toByteString())
            .setRaftGroupId(
                ProtoUtils.toRaftGroupIdProtoBuilder(division.getMemberId().getGroupId()));
    try {
      division
          .getRaftServer()
          .startLeaderElection(
              StartLeaderElectionRequestProto.newBuilder()
                  .setServerRequest(header)
                  .setLeaderLastEntry(lastEntry.toProto())
                  .build());
    } catch (IOException e) {
      LOG.info("could not start an election: {}", e.toString());
    }
  }

  /** Handles a broken connection to {@code nodeId}. Does not block. */
  void acceptDisconnect(String nodeId) {
    if (isLeader(nodeId) && peerIds.contains(nodeId) && !isCheckingLeader.getAndSet(true)) {
      Thread.startVirtualThread(() -> replaceLeaderIfGone(nodeId));
    }
  }

  private void replaceLeaderIfGone(String leaderId) {
    try {
      if (findPosition(leaderId).isEmpty() && isBestCandidate(leaderId) && isLeader(leaderId)) {
        LOG.info("starting an election, because leader {} is unreachable", leaderId);
        startElection(division);
      }
    } finally {
      isCheckingLeader.set(false);
    }
  }

  /** Holds for only one follower, so that votes do not split, and for none that is cut off. */
  private boolean isBestCandidate(String leaderId) {
    Optional<LogPosition> own = findPosition(transport.getNodeId());
    return own.isPresent()
        && peerIds.stream()
            .filter(peerId -> !peerId.equals(leaderId))
            .allMatch(peerId -> outranksPeer(own.get(), peerId));
  }

  private boolean outranksPeer(LogPosition own, String peerId) {
    int order =
        findPosition(peerId)
            .map(other -> own.getLastEntry().compareTo(other.getLastEntry()))
            .orElse(-1);
    return order > 0 || (order == 0 && transport.getNodeId().compareTo(peerId) < 0);
  }

  private Optional<LogPosition> findPosition(String nodeId) {
    try {
      return Optional.of(
          Futures.await(
              transport.call(
                  nodeId,
                  new GetLogPosition(
                      transport.getNodeId(), LogSummary.ofHistory(CatalogHistory.EMPTY))),
              timeout));
    } catch (TrivetException _) {
      return Optional.empty();
    }
  }

  private boolean isLeader(String nodeId) {
    return RaftPeerId.valueOf(nodeId).equals(division.getInfo().getLeaderId());
  }
}
