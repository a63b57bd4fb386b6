package dev.trivet.catalog.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Catalogs without workers or SQL. Their contents are views. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
abstract class RaftGroupFixture {
  static final String FIRST = "coordinator-0";
  static final String SECOND = "coordinator-1";
  static final String THIRD = "coordinator-2";
  static final String LOG_DIRECTORY = RaftMember.GROUP_DIRECTORY_NAME + "/current";
  static final String SNAPSHOT_DIRECTORY = RaftMember.GROUP_DIRECTORY_NAME + "/sm";
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(1500);

  record Member(Transport transport, Disk disk, RaftCatalog catalog) {}

  final Map<String, Member> members = new HashMap<>();
  private final Map<String, Transport> transports = new HashMap<>();
  private final Credential credential = Credential.ofClusterSecret(UUID.randomUUID().toString());
  List<String> memberIds = List.of(FIRST, SECOND, THIRD);
  @TempDir Path directory;
  private long startCount;

  @AfterEach
  void stopAllMembers() throws IOException {
    for (String nodeId : List.copyOf(members.keySet())) {
      stopMember(nodeId);
    }
    transports.values().forEach(Transport::close);
    transports.clear();
  }

  Transport openTransport(String nodeId) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Transport transport =
        new Transport(new TransportConfig(nodeId, ++startCount, address, credential, 1, null));
    transports.forEach(
        (peerId, peer) -> {
          peer.setAddress(nodeId, transport.getAddress());
          transport.setAddress(peerId, peer.getAddress());
        });
    transports.put(nodeId, transport);
    return transport;
  }

  void startMember(String nodeId) {
    startMember(nodeId, DiskFault.NONE);
  }

  void startMember(String nodeId, DiskFault fault) {
    Transport transport = openTransport(nodeId);
    Disk disk = new Disk(directory.resolve(nodeId));
    disk.setFault(fault);
    RaftCatalog catalog =
        new RaftCatalog(transport, disk, Clock.getSystemClock(), memberIds, FAILURE_TIMEOUT);
    members.put(nodeId, new Member(transport, disk, catalog));
  }

  void stopMember(String nodeId) throws IOException {
    Member member = members.remove(nodeId);
    transports.remove(nodeId).close();
    member.disk.setFault(DiskFault.NONE);
    member.catalog.close();
  }

  /** Starts all members, and waits until each reads {@code expectedViews}. */
  void startGroup(String expectedViews) {
    memberIds.forEach(this::startMember);
    assertViews(memberIds, expectedViews);
  }

  /** Starts only the first member, whose peers report empty logs. Returns a peer's transport. */
  Transport startWithScriptedPeers() {
    for (String peerId : List.of(SECOND, THIRD)) {
      openTransport(peerId)
          .register(RestartGuard.GetLogPosition.class, _ -> RestartGuard.LogPosition.EMPTY);
    }
    startMember(FIRST);
    waitUntil(() -> !members.get(FIRST).catalog.isAbstaining());
    return transports.get(SECOND);
  }

  static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** Returns the header of a request to the first member. */
  static RaftRpcRequestProto.Builder createHeader(String senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMember.GROUP_ID))
        .setRequestorId(RaftPeerId.valueOf(senderId).toByteString())
        .setReplyId(RaftPeerId.valueOf(FIRST).toByteString());
  }

  void assertViews(List<String> nodeIds, String expectedViews) {
    for (String nodeId : nodeIds) {
      waitUntil(
          () -> {
            String views = readViews(nodeId);
            if (views.contains("has no quorum")) {
              return false;
            }
            assertThat(views).as(nodeId).isEqualTo(expectedViews);
            return true;
          });
    }
  }

  /** Waits for the error {@code reason}, and fails if a read succeeds before it. */
  void assertRefusal(String nodeId, String reason) {
    waitUntil(
        () -> assertThat(readViews(nodeId)).contains("has no quorum").actual().contains(reason));
  }

  /** Returns the names of the views, separated by commas, or the error of the read. */
  private String readViews(String nodeId) {
    try (CatalogSnapshot snapshot = members.get(nodeId).catalog.openSnapshot()) {
      return snapshot.getViews().stream().map(View::name).collect(Collectors.joining(","));
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      return String.valueOf(e.getMessage());
    }
  }

  void createView(String nodeId, String name) {
    createView(nodeId, name, "SELECT 1");
  }

  void createView(String nodeId, String name, String sql) {
    View view = new View(name, sql, List.of(), List.of());
    members.get(nodeId).catalog.commitChanges(List.of(new Change.CreateView(view, true)));
  }

  /** Returns the running members, with the leader first. */
  List<String> waitForRoles() {
    while (true) {
      for (String nodeId : members.keySet()) {
        if (members.get(nodeId).catalog.isLeader()) {
          return Stream.concat(Stream.of(nodeId), members.keySet().stream()).distinct().toList();
        }
      }
      Clock.getSystemClock().sleep(Duration.ofMillis(10));
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Clock.getSystemClock().sleep(Duration.ofMillis(10));
    }
  }

  void eraseDirectory(String name) {
    new Disk(directory).deleteDirectory(name);
  }

  void copyDirectory(String sourceName, String targetName) throws IOException {
    eraseDirectory(targetName);
    Path source = directory.resolve(sourceName);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(targetName).resolve(source.relativize(path)));
      }
    }
  }

  List<Path> listFiles(String nodeId, String subdirectory, String namePattern) {
    Path parent = directory.resolve(nodeId, subdirectory);
    return Stream.ofNullable(parent.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.matches(namePattern))
        .map(parent::resolve)
        .toList();
  }

  /** Returns the log segment that contains {@code text}. */
  Path findSegment(String nodeId, String text) throws IOException {
    for (Path segment : listFiles(nodeId, LOG_DIRECTORY, "log_.*")) {
      if (Files.readString(segment, ISO_8859_1).contains(text)) {
        return segment;
      }
    }
    throw new AssertionError("the log of " + nodeId + " lacks " + text);
  }

  static void replaceText(Path file, String text, String replacement) throws IOException {
    String contents = Files.readString(file, ISO_8859_1);
    assertThat(contents.contains(text)).as("%s in %s", text, file).isTrue();
    Files.writeString(file, contents.replace(text, replacement), ISO_8859_1);
  }
}
