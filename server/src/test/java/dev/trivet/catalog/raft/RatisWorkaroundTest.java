package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.storage.table.CatalogHistory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.common.reflect.Reflection;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends messages from one {@link RaftRpc} to itself, between a scripted Ratis leader and follower.
 * The leader's log has the entries 10 to 19, and the follower has matched them up to 14.
 */
@Timeout(60)
class RatisWorkaroundTest {
  private static final RaftPeerId PEER_ID = RaftPeerId.valueOf("coordinator-0");
  private static final String STEP_DOWN = "transferLeadershipAsync";

  /** What the methods of Ratis's interfaces return, by name. */
  private final Map<String, Object> results = new ConcurrentHashMap<>();

  private final List<String> calledMethods = new CopyOnWriteArrayList<>();
  private final List<AppendEntriesRequestProto> receivedRequests = new CopyOnWriteArrayList<>();
  private final List<Boolean> receivedDoneFlags = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> contact = new CompletableFuture<>();
  private final FollowerProgress followers = new FollowerProgress();
  private final Transport transport =
      new Transport(
          new TransportConfig(
              PEER_ID.toString(),
              1,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              Credential.ofClusterSecret("secret"),
              1,
              null));
  private volatile Runnable followerWrite = () -> {};
  @TempDir private Path directory;
  private CatalogStateMachine machine;
  private RaftRpc rpc;

  @BeforeEach
  void startLeaderAndFollower() throws IOException {
    results.putAll(
        Map.of(
            "getId",
            PEER_ID,
            "getFollowerId",
            PEER_ID,
            "getMemberId",
            RaftGroupMemberId.valueOf(PEER_ID, RaftMember.GROUP_ID)));
    results.putAll(Map.of("isRunning", true, "isLeaderReady", true, "getCurrentTerm", 0L));
    results.putAll(
        Map.of("getStartIndex", 10L, "getMatchIndex", 14L, "getLastCommittedIndex", 14L));
    results.putAll(Map.of("FollowerInfo.getNextIndex", 15L, "RaftLog.getNextIndex", 20L));
    results.put("getLifeCycleState", LifeCycle.State.RUNNING);
    results.put(STEP_DOWN, new CompletableFuture<>());
    followers.addAppender(createFake(LogAppender.class));
    Disk disk = new Disk(directory);
    Duration timeout = Duration.ofSeconds(4);
    transport.register(RestartGuard.GetLogPosition.class, _ -> RestartGuard.LogPosition.EMPTY);
    RestartGuard guard =
        new RestartGuard(
            transport,
            disk,
            () -> HistoryGuard.LogSummary.ofHistory(CatalogHistory.EMPTY),
            List.of(),
            timeout);
    guard.pollPeers();
    results.put("getMetadata", RaftStorageMetadata.getDefault());
    MemberStateFile stateFile = new MemberStateFile(disk, List.of(PEER_ID.toString()));
    stateFile.attachStorage(createFake(RaftStorage.class));
    LogDirectory log = new LogDirectory(disk);
    machine = new CatalogStateMachine(disk, log, stateFile, () -> {});
    HistoryGuard history = new HistoryGuard(PEER_ID.toString(), disk, machine, List.of());
    rpc = new RaftRpc(transport, guard, followers, history, machine, timeout);
    rpc.serveMessages(createFake(RaftServer.class));
  }

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void requestWithoutPreviousEntryCommitsOnlyWhatItMatches() throws IOException {
    sendRequest(createHeartbeat().setLeaderCommit(14), AppendResult.SUCCESS, 0);
    sendRequest(createAppend(3).setLeaderCommit(14), AppendResult.SUCCESS, 4);
    sendRequest(
        createHeartbeat()
            .setLeaderCommit(14)
            .setPreviousLog(TermIndexProto.newBuilder().setIndex(14)),
        AppendResult.SUCCESS,
        15);
    assertThat(receivedRequests)
        .map(AppendEntriesRequestProto::getLeaderCommit)
        .containsExactly(RaftLog.INVALID_LOG_INDEX, 3L, 14L);
  }

  @ParameterizedTest
  @CsvSource({"10, 9", "11, 11"})
  void followerThatNeedsTheFirstEntryGetsASnapshot(long nextIndex, long expectedIndex)
      throws IOException {
    assertThat(sendRequest(createAppend(15), AppendResult.INCONSISTENCY, nextIndex))
        .isEqualTo(expectedIndex);
  }

  @Test
  void heartbeatReplyMatchesNoUncomparedEntry() throws IOException {
    assertThat(sendRequest(createHeartbeat(), AppendResult.SUCCESS, 18)).isEqualTo(15);
    assertThat(sendRequest(createAppend(15), AppendResult.SUCCESS, 16)).isEqualTo(16);
  }

  @ParameterizedTest
  @CsvSource({"14, false, true", "15, true, true", "15, false, false"})
  void lostEntriesOrARestartedAppenderStartANewTerm(
      long nextIndex, boolean isRestarted, boolean expectsNewTerm) throws IOException {
    sendRequest(
        createAppend(15).setInitializing(isRestarted), AppendResult.INCONSISTENCY, nextIndex);
    assertThat(calledMethods.contains(STEP_DOWN)).isEqualTo(expectsNewTerm);
  }

  @Test
  void deadAppenderStartsANewTermOnceItsFollowerIsReachable() {
    followers.replaceDeadAppenders(_ -> true, () -> {});
    results.put("isRunning", false);
    followers.replaceDeadAppenders(_ -> false, () -> {});
    assertThat(calledMethods).doesNotContain(STEP_DOWN);
    followers.replaceDeadAppenders(_ -> true, () -> {});
    assertThat(calledMethods).contains(STEP_DOWN);
  }

  @Test
  void onlyAFollowerWithAllEntriesGetsExtraHeartbeats() throws IOException {
    sendRequest(createAppend(15).setLeaderCommit(14), AppendResult.SUCCESS, 16);
    followers.triggerHeartbeats();
    sendRequest(createAppend(19).setLeaderCommit(14), AppendResult.SUCCESS, 20);
    assertThat(calledMethods).doesNotContain("triggerHeartbeat");
    followers.triggerHeartbeats();
    assertThat(calledMethods).contains("triggerHeartbeat");
  }

  @Test
  void followerThatIsStillWritingCountsAsResponsive() throws IOException {
    followerWrite = () -> Futures.await(contact);
    assertThat(sendRequest(createAppend(15), AppendResult.SUCCESS, 16)).isEqualTo(16);
  }

  @Test
  void stoppedAppenderNeitherTakesTheLeadersMonitorNorSends() {
    RaftServer.Division leader = createFake(RaftServer.Division.class);
    RaftServer.Division view = FollowerProgress.hideMonitor(leader);
    synchronized (view) {
      assertThat(Thread.holdsLock(leader)).isFalse();
      assertThat(view.getId()).isEqualTo(PEER_ID);
    }
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> sendRequest(createAppend(15), AppendResult.SUCCESS, 16))
        .hasMessageContaining("has stopped");
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void voteOfAnEmptyLogNamesNoLastEntry() throws IOException {
    results.put(
        "requestVote",
        RequestVoteReplyProto.newBuilder()
            .setLastEntry(TermIndexProto.getDefaultInstance())
            .build());
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeartbeat().getServerRequest())
            .setCandidateTerm(1)
            .build();
    assertThat(rpc.requestVote(request).hasLastEntry()).isFalse();
  }

  /** The received file is missing, so its sync fails. */
  @Test
  void receivedSnapshotReplacesNothingUntilItIsSynced() {
    results.put("installSnapshot", InstallSnapshotReplyProto.getDefaultInstance());
    InstallSnapshotRequestProto request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeartbeat().getServerRequest())
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder().setDone(true))
            .build();
    assertThatThrownBy(() -> rpc.installSnapshot(request)).hasMessageContaining("NoSuchFile");
    assertThat(receivedDoneFlags).containsExactly(false);
  }

  @Test
  void stateMachineCanBePausedForEachSnapshotChunk() {
    machine.getLifeCycle().startAndTransition(() -> {});
    machine.pause();
    machine.pause();
    assertThat(machine.getLifeCycleState()).isEqualTo(LifeCycle.State.PAUSED);
  }

  @Test
  void longPauseDoesNotShutRatisDown() {
    RaftProperties properties =
        RaftSettings.createProperties(Path.of("raft"), Duration.ofSeconds(1));
    assertThat(RaftServerConfigKeys.closeThreshold(properties).toLong(TimeUnit.DAYS))
        .isGreaterThan(365);
  }

  /** Has the follower reply with the given values, and returns the next index that Ratis sees. */
  private long sendRequest(
      AppendEntriesRequestProto.Builder request, AppendResult result, long nextIndex)
      throws IOException {
    results.put(
        "appendEntries",
        AppendEntriesReplyProto.newBuilder()
            .setServerReply(RaftRpcReplyProto.newBuilder().setReplyId(PEER_ID.toByteString()))
            .setResult(result)
            .setNextIndex(nextIndex)
            .build());
    return rpc.appendEntries(request.build()).getNextIndex();
  }

  private static AppendEntriesRequestProto.Builder createHeartbeat() {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(PEER_ID.toByteString())
                .setReplyId(PEER_ID.toByteString()));
  }

  private static AppendEntriesRequestProto.Builder createAppend(long index) {
    return createHeartbeat().addEntries(LogEntryProto.newBuilder().setIndex(index));
  }

  private <T> T createFake(Class<T> type) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          String name = method.getName();
          calledMethods.add(name);
          if (name.equals("appendEntries")) {
            receivedRequests.add((AppendEntriesRequestProto) arguments[0]);
            followerWrite.run();
          } else if (name.equals("installSnapshot")) {
            receivedDoneFlags.add(
                ((InstallSnapshotRequestProto) arguments[0]).getSnapshotChunk().getDone());
          } else if (name.equals("updateLastRpcResponseTime")) {
            contact.complete(null);
          }
          return method.getReturnType().isInterface()
              ? createFake(method.getReturnType())
              : results.getOrDefault(type.getSimpleName() + "." + name, results.get(name));
        });
  }
}
