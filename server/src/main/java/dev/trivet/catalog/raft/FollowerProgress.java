package dev.trivet.catalog.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.reflect.Reflection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a Ratis 3.2 leader's record of its followers' logs true. See journal/catalog-raft.md. */
final class FollowerProgress {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerProgress.class);
  private static final long STEP_DOWN_TIMEOUT_MILLIS = 10_000;

  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();

  /**
   * Known a moment earlier than in Ratis, so that no commit falls between a reply and its effect.
   */
  private final Map<String, Long> repliedNextIndexes = new ConcurrentHashMap<>();

  LogAppender createAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return addAppender(LogAppender.newLogAppenderDefault(hideMonitor(division), leader, follower));
  }

  LogAppender addAppender(LogAppender appender) {
    String nodeId = appender.getFollowerId().toString();
    appenders.put(nodeId, appender);
    repliedNextIndexes.remove(nodeId);
    return appender;
  }

  /**
   * Sends the commit index now, because a follower's reads wait for it. A follower that lacks
   * entries gets it with them: a heartbeat goes first, so constant ones would starve a slow
   * follower.
   */
  void triggerHeartbeats() {
    appenders.forEach(
        (nodeId, appender) -> {
          if (hasAllEntries(nodeId, appender)) {
            appender.triggerHeartbeat();
          }
        });
  }

  /**
   * Without a previous entry, Ratis lets the follower commit one entry more than the request has
   * matched. If that entry is from a deposed leader, the follower can never replace it.
   */
  static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long matchedIndex =
        request.getEntriesCount() == 0
            ? RaftLog.INVALID_LOG_INDEX
            : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), matchedIndex))
        .build();
  }

  /**
   * Ratis sends a snapshot only to a follower that needs an entry before the log's start. One that
   * needs exactly the first entry needs a snapshot too, since the previous entry's term is purged.
   */
  AppendEntriesReplyProto avoidPurgedEntry(AppendEntriesReplyProto reply) {
    LogAppender appender = appenders.get(reply.getServerReply().getReplyId().toStringUtf8());
    long nextIndex = reply.getNextIndex();
    boolean needsSnapshot =
        appender != null
            && reply.getResult() == AppendResult.INCONSISTENCY
            && nextIndex > RaftLog.LEAST_VALID_LOG_INDEX
            && nextIndex == appender.getRaftLog().getStartIndex();
    return needsSnapshot ? reply.toBuilder().setNextIndex(nextIndex - 1).build() : reply;
  }

  /**
   * Ratis never replaces an appender that has died, as one does when an entry that it needs is
   * purged or unreadable. Only a new term reaches that follower again, so this runs {@code
   * logCheck} and starts one, once the follower is reachable.
   */
  void replaceDeadAppenders(Predicate<String> isReachable, Runnable logCheck) {
    for (Map.Entry<String, LogAppender> entry : appenders.entrySet()) {
      LogAppender appender = entry.getValue();
      RaftServer.Division leader = appender.getServer();
      if (leader.getInfo().isLeaderReady()
          && !appender.isRunning()
          && isReachable.test(entry.getKey())) {
        logCheck.run();
        startNewTerm(entry.getKey());
      }
    }
  }

  /** Ends this leader's term, in which {@code followerId} cannot catch up. */
  void startNewTerm(String followerId) {
    LogAppender appender = Objects.requireNonNull(appenders.get(followerId));
    try {
      stepDown(appender.getServer(), appender.getFollower());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how many followers have stored an entry of this leader after {@code index}. */
  long countFollowersBeyond(long index) {
    return appenders.values().stream()
        .filter(appender -> appender.isRunning() && appender.getFollower().getMatchIndex() > index)
        .count();
  }

  /** Keeps this leader from stepping down for the silence of a follower that is still writing. */
  void recordContact(String nodeId) {
    LogAppender appender = appenders.get(nodeId);
    if (appender != null) {
      appender.getFollower().updateLastRpcResponseTime();
    }
  }

  /** Returns the reply that Ratis should see. */
  AppendEntriesReplyProto reviewReply(
      AppendEntriesRequestProto request, AppendEntriesReplyProto reply) throws IOException {
    LogAppender appender = appenders.get(request.getServerRequest().getReplyId().toStringUtf8());
    if (appender == null || !appender.isRunning()) {
      return reply;
    }
    FollowerInfo follower = appender.getFollower();
    // Within a term, Ratis never lowers a match index, and never counts the acknowledgments of an
    // appender that it has restarted after an error, which it marks as initializing.
    boolean hasLostEntries =
        reply.getResult() == AppendResult.INCONSISTENCY
            && reply.getNextIndex() <= follower.getMatchIndex();
    if (hasLostEntries || request.getInitializing()) {
      stepDown(appender.getServer(), follower);
    }
    if (reply.getResult() != AppendResult.SUCCESS) {
      return reply;
    }
    // A heartbeat's reply names the end of the follower's log, and Ratis would take all of that log
    // as matching, although a tail from an earlier term has not been compared.
    long nextIndex =
        request.getEntriesCount() == 0 ? follower.getNextIndex() : reply.getNextIndex();
    recordSuccess(appender, nextIndex, request.getLeaderCommit());
    return reply.toBuilder().setNextIndex(nextIndex).build();
  }

  private void recordSuccess(LogAppender appender, long nextIndex, long sentCommitIndex) {
    String nodeId = appender.getFollowerId().toString();
    repliedNextIndexes.put(nodeId, nextIndex);
    if (hasAllEntries(nodeId, appender)
        && sentCommitIndex < appender.getRaftLog().getLastCommittedIndex()) {
      appender.triggerHeartbeat();
    }
  }

  private boolean hasAllEntries(String nodeId, LogAppender appender) {
    return appender.isRunning()
        && repliedNextIndexes.getOrDefault(nodeId, 0L) >= appender.getRaftLog().getNextIndex();
  }

  private static void stepDown(RaftServer.Division leader, FollowerInfo follower)
      throws IOException {
    LOG.warn("starting a new term, so that the log of {} is compared again", follower.getId());
    var _ =
        leader
            .getRaftServer()
            .transferLeadershipAsync(
                new TransferLeadershipRequest(
                    ClientId.randomId(),
                    leader.getId(),
                    leader.getMemberId().getGroupId(),
                    CallId.getAndIncrement(),
                    null,
                    STEP_DOWN_TIMEOUT_MILLIS))
            .thenRunAsync(() -> Elections.startElection(leader), Thread::startVirtualThread);
  }

  /**
   * Returns a view of {@code division} with a monitor of its own. A leader that steps down holds
   * the division's monitor while it waits 5 s for its appenders, and an appender that sends a
   * snapshot takes it to read the term. The appender is interrupted before the term changes, and
   * {@link RaftRpc} sends nothing from an interrupted thread, so it needs no lock.
   */
  static RaftServer.Division hideMonitor(RaftServer.Division division) {
    return Reflection.newProxy(
        RaftServer.Division.class,
        (_, method, arguments) -> {
          try {
            return method.invoke(division, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
