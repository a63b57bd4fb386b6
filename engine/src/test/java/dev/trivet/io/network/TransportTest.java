package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.exchange.ExchangeService;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.Sizing;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.RateCalibrator;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.SkippingClock;
import dev.trivet.io.message.Deduplicator;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.api.ThrowableAssertAlternative;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

@Timeout(60)
public class TransportTest {
  record Item(String text) {
    public int getLength() {
      return text.length();
    }
  }

  @MessageId("test.split")
  record Split(String text) implements Request<List<Item>> {}

  @MessageId("test.echo")
  record Echo() implements Request<Void> {}

  @MessageId("test.join_texts")
  record JoinTexts(
      @JsonSerialize(contentUsing = Deduplicator.Writer.class)
          @JsonDeserialize(contentUsing = Deduplicator.Reader.class)
          List<Item> items)
      implements Request<String> {}

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Transport client = network.addNode("client");
  private final Transport server = addServer("server", TokenBucket.UNLIMITED, new ManualClock());

  public static ThrowableAssertAlternative<TrivetException> assertFailsWith(
      SqlState expected, ThrowingCallable action) {
    return assertThatExceptionOfType(TrivetException.class)
        .isThrownBy(action)
        .satisfies(error -> assertThat(error.getSqlState()).isEqualTo(expected));
  }

  @Test
  void callsPeersAndItself() {
    assertThat(callSplit(client, "server")).containsExactly(new Item("a"), new Item("b"));
    assertThat(callSplit(server, "server")).hasSize(2);
    assertThat(client.getPeerIncarnation("server")).isEqualTo(server.getIncarnation());
  }

  @Test
  void aRepeatedValueTravelsAsItsDigestAndIsResentToANodeThatLacksIt() {
    AtomicInteger runCount = new AtomicInteger();
    Transport latePeer = network.addNode("late");
    for (Transport peer : List.of(server, latePeer)) {
      peer.register(
          JoinTexts.class,
          call ->
              runCount.incrementAndGet() + call.items.getFirst().text + call.items.getLast().text);
    }
    String text = "x".repeat(100_000);
    JoinTexts request = new JoinTexts(List.of(new Item(text), new Item(text)));
    assertThat(Futures.await(client.call("server", request))).isEqualTo(1 + text + text);
    assertThat(Futures.await(client.call("server", request))).isEqualTo(2 + text + text);
    assertThat(client.getLink().getControlBytes()).isBetween(100_000L, 101_000L);
    assertThat(Futures.await(client.call("late", request))).isEqualTo(3 + text + text);
  }

  @Test
  void listsALostNodeBeforeItsListenersRun() {
    callSplit(client, "server");
    long startNanos = System.nanoTime();
    CompletableFuture<List<String>> lostIds = new CompletableFuture<>();
    client.addDisconnectListener((_, _) -> lostIds.complete(client.listNodesLostSince(startNanos)));

    client.disconnect("server", "the test closes the connection");

    assertThat(Futures.await(lostIds)).containsExactly("server");
  }

  @Test
  void closingNodeAcceptsNoNewSession() {
    callSplit(client, "server");
    CompletableFuture<Void> disconnect = new CompletableFuture<>();
    client.addDisconnectListener((_, _) -> disconnect.complete(null));
    // The listener blocks close() between the end of the sessions and that of the event loop.
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    server.addDisconnectListener((_, _) -> Futures.await(testEnd));
    var closing = CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
    try {
      Futures.await(disconnect);
      assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(client, "server"));
    } finally {
      testEnd.complete(null);
      Futures.await(closing);
    }
  }

  @Test
  void carriesTheHandlersSqlState() {
    server.register(
        Split.class,
        _ -> {
          throw new TrivetException(SqlState.DIVISION_BY_ZERO, "division by zero");
        });
    assertFailsWith(SqlState.DIVISION_BY_ZERO, () -> callSplit(client, "server"))
        .withMessage("division by zero");
  }

  @Test
  void chargesPayloadsToTheAccountsOfBothNodes() {
    IoAccount clientAccount = new IoAccount(7);
    IoAccount serverAccount = new IoAccount(7);
    server.addAccount(serverAccount);
    byte[] payload = new byte[1_000_000];
    payload[999_999] = 1;
    assertThat(Futures.await(client.call("server", new Echo(), payload, clientAccount)).payload())
        .isEqualTo(payload);
    assertThat(clientAccount.getSentBytes())
        .isEqualTo(serverAccount.getReceivedBytes())
        .isBetween(1_000_000L, 1_000_100L);
    assertThat(serverAccount.getSentBytes()).isEqualTo(clientAccount.getReceivedBytes());
  }

  @Test
  void aLinkDeliversItsRateInEachDirectionWhileControlCallsOvertake() {
    ManualClock clock = new ManualClock();
    Transport throttled = addServer("throttled", 1_000_000, clock);
    callSplit(client, "throttled");
    IoAccount account = new IoAccount();
    for (int i = 0; i < 300; i++) {
      var _ = client.call("throttled", new Split(""), new byte[10_000], new IoAccount());
      var _ = throttled.call("server", new Split(""), new byte[10_000], account);
    }
    assertThat(callSplit(client, "throttled")).hasSize(2);
    clock.advance(Duration.ofSeconds(2));
    assertThat(account.getSentBytes()).isCloseTo(2_000_000, withinPercentage(5));
    assertThat(throttled.getLink().getReceiveBucket().getUsage().bytes())
        .isCloseTo(2_000_000, withinPercentage(5));
  }

  @Test
  void simultaneousDialsLoseNoCall() {
    List<Transport> nodes = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      nodes.add(addServer("node-" + i, TokenBucket.UNLIMITED, new ManualClock()));
    }
    List<String> nodeIds = nodes.stream().map(Transport::getNodeId).toList();
    for (int round = 0; round < 3; round++) {
      List<CompletableFuture<List<Item>>> calls = new ArrayList<>();
      nodes.forEach(node -> calls.addAll(node.callAll(nodeIds, new Split("a")).values()));
      assertThat(Futures.awaitAll(calls)).hasSize(100).containsOnly(List.of(new Item("a")));
    }
  }

  @Test
  void aRestartedPeerFailsTheCallsToItsPredecessor() {
    callSplit(server, "server");
    callSplit(client, "server");
    server.setFault(NetworkFault.ofPartition(Set.of("client")));
    CompletableFuture<List<Item>> outstanding = client.call("server", new Split("a"));
    client.register(Split.class, _ -> List.of());
    Transport restarted = addServer("server", TokenBucket.UNLIMITED, new ManualClock());
    callSplit(restarted, "client");
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> Futures.await(outstanding))
        .withMessageContaining("restarted");
    assertThat(client.getPeerIncarnation("server")).isEqualTo(restarted.getIncarnation());
  }

  @Test
  void unreachableNodesFailTheCall() {
    client.setAddress("other", server.getAddress());
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(client, "other"))
        .withMessageContaining("belongs to node server");
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(client, "unknown"));
    server.close();
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(client, "server"));
  }

  @Test
  void refusesAWrongSecret() {
    try (Transport stranger = connectClient(Credential.ofClusterSecret("wrong"))) {
      assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(stranger, "server"))
          .withMessageContaining("authentication");
    }
  }

  @Test
  void aTokenReachesOnlyTokenHandlersAndOnlyWithItsOwnScope() {
    Credential token = server.issueToken("load 5");
    try (Transport holder = connectClient(token);
        Transport otherScope = connectClient(new Credential("load 6", token.key()))) {
      assertFailsWith(SqlState.INSUFFICIENT_PRIVILEGE, () -> callSplit(holder, "server"));
      server.registerForTokens(
          Split.class, call -> new Reply<>(List.of(new Item(call.tokenScope()))));
      assertThat(callSplit(holder, "server")).containsExactly(new Item("load 5"));
      assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(otherScope, "server"));
    }
  }

  @Test
  void refusesAnOversizedPayload() {
    byte[] payload = new byte[Transport.MAX_FRAME_BYTES];
    assertFailsWith(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> Futures.await(client.call("server", new Echo(), payload, new IoAccount())));
  }

  @Test
  void aShortCutOnlyDelaysACall() {
    client.setFault(NetworkFault.ofPartition(Set.of("server")));
    CompletableFuture<List<Item>> call = client.call("server", new Split("a"));
    assertThat(call).isNotDone();
    client.setFault(NetworkFault.NONE);
    assertThat(Futures.await(call)).hasSize(1);
  }

  @Test
  void detectsACutDataPathWhileControlCallsSucceed() {
    server.setFault(new NetworkFault(Set.of(), Set.of("client"), true, 0));
    var dataCall = client.call("server", new Echo(), new byte[1], new IoAccount());
    assertThat(callSplit(client, "server")).hasSize(2);
    client.setProbeInterval(Duration.ofMillis(10));
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> Futures.await(dataCall));
  }

  @Test
  void laterControlCallsDoNotMakeUpForADroppedDataFrame() {
    server.setFault(new NetworkFault(Set.of(), Set.of("client"), true, 0));
    var dataCall = client.call("server", new Echo(), new byte[1], new IoAccount());
    client.setProbeInterval(Duration.ofMillis(10));
    while (!dataCall.isDone()) {
      Futures.await(client.call("server", new Echo()).exceptionally(_ -> null));
    }
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> Futures.await(dataCall));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watchReportsTheOnePeerOfManyThatLosesAMessage(boolean dataOnly) {
    List<String> peerIds = IntStream.range(0, 12).mapToObj(index -> "peer-" + index).toList();
    peerIds.forEach(peerId -> new ExchangeService(network.addNode(peerId), new Sizing(0, 1)));
    client.setFault(new NetworkFault(Set.of("peer-7"), Set.of(), dataOnly, 0));
    client.setProbeInterval(Duration.ofMillis(100));
    assertThat(awaitLostPeer(peerIds)).isEqualTo("peer-7");
  }

  @Test
  void watchReportsAMessageWhoseReceiverNeverHadASession() {
    server.close();
    assertThat(awaitLostPeer(List.of("server"))).isEqualTo("server");
  }

  @Test
  void detectsAReplyWhosePayloadIsDropped() {
    server.setFault(new NetworkFault(Set.of("client"), Set.of(), true, 0));
    server.setProbeInterval(Duration.ofMillis(10));
    var dataCall = client.call("server", new Echo(), new byte[1], new IoAccount());
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> Futures.await(dataCall));
  }

  @Test
  void detectsAOneWayCutOfReplies() {
    server.setFault(new NetworkFault(Set.of("client"), Set.of(), false, 0));
    client.setProbeInterval(Duration.ofMillis(10));
    assertFailsWith(SqlState.CONNECTION_FAILURE, () -> callSplit(client, "server"));
  }

  @Test
  void faultRequestsNeedFaultInjection() {
    var _ = new IoControl(server, List.of(), false);
    assertFailsWith(
        SqlState.INSUFFICIENT_PRIVILEGE,
        () -> Futures.await(client.call("server", new IoControl.CutPower())));
  }

  @Test
  void calibrationMeasuresThrottledRates(@TempDir Path directory) {
    Clock clock = Clock.getSystemClock();
    Transport node = network.addNode("node", new Link(clock, 9_600_000));
    var _ = new RateCalibrator(server, List.of(), clock, 1);
    List<Disk> disks = List.of(new Disk(directory, new SkippingClock(), 1_600_000, 1600));
    NodeRates rates = new RateCalibrator(node, disks, clock, 1).measureRates("server");
    assertThat(rates.getTotalDiskBytesPerSecond()).isCloseTo(1_600_000, withinPercentage(5));
    assertThat(rates.linkBytesPerSecond()).isCloseTo(9_600_000, withinPercentage(5));
    assertThat(rates.coreCount()).isPositive().isLessThanOrEqualTo(1);
  }

  private Transport addServer(String nodeId, long bytesPerSecond, Clock clock) {
    Transport node = network.addNode(nodeId, new Link(clock, bytesPerSecond));
    node.register(
        Split.class,
        request -> request.text.chars().mapToObj(Character::toString).map(Item::new).toList());
    node.registerWithPayload(Echo.class, call -> Reply.ofPayload(call.payload()));
    return node;
  }

  private String awaitLostPeer(List<String> receiverIds) {
    CompletableFuture<String> lostPeerId = new CompletableFuture<>();
    try (var _ = client.watchMessages((peerId, _) -> lostPeerId.complete(peerId))) {
      receiverIds.forEach(
          id -> client.sendMessage(id, 1, new byte[1], new byte[1], new IoAccount(), () -> {}));
      return Futures.await(lostPeerId);
    }
  }

  private Transport connectClient(Credential credential) {
    Transport transport = new Transport(new TransportConfig("loader", 1, null, credential, 1));
    transport.setAddress("server", server.getAddress());
    return transport;
  }

  private static List<Item> callSplit(Transport caller, String nodeId) {
    return Futures.await(caller.call(nodeId, new Split("ab")));
  }
}
