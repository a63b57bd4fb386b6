package dev.trivet.catalog.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.testcluster.InProcessCluster;
import dev.trivet.testcluster.InProcessOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Corruption of the small files of a coordinator that leaves them well-formed. */
class CorruptMemberStateTest {
  private static final String VOTER = "coordinator-0";
  private static final String FIRST_CANDIDATE = "coordinator-1";
  private static final String SECOND_CANDIDATE = "coordinator-2";
  private static final long TERM = 1000;

  private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        InProcessCluster.start(
            directory,
            InProcessOptions.ofWorkers(2)
                .withCoordinatorCount(3)
                .withTiming(InProcessOptions.QUICK_FAILURES));
    cluster.getCoordinatorIds().forEach(cluster::killNode);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The candidates are declared gone, so that only the voter's files know of its vote. */
  @Test
  void noCorruptFileYieldsASecondVoteInATerm() throws IOException {
    Disk disk = new Disk(getDataDirectory(VOTER));
    RestartGuard.declareGone(disk, FIRST_CANDIDATE);
    RestartGuard.declareGone(disk, SECOND_CANDIDATE);
    cluster.startNode(VOTER);
    assertThat(requestVote(FIRST_CANDIDATE)).isTrue();

    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, FIRST_CANDIDATE, SECOND_CANDIDATE);
    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, "term=" + TERM, "term=0100");
    assertVoteSurvives(MemberStateFile.RATIS_TERM_FILE_NAME, "term=" + TERM, "term=9000");
    assertVoteSurvives(MemberStateFile.FILE_NAME, FIRST_CANDIDATE, SECOND_CANDIDATE);
  }

  @Test
  @Tag("external")
  void corruptMembersFilesDoNotChangeTheGroup() throws IOException {
    for (String nodeId : cluster.getCoordinatorIds()) {
      replaceText(nodeId, MemberStateFile.RATIS_MEMBERS_FILE_NAME, VOTER, "coordinator-8");
    }
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    cluster.killNode(SECOND_CANDIDATE);

    assertThat(cluster.waitForLeader()).isIn(VOTER, FIRST_CANDIDATE);
    Disk disk = new Disk(getDataDirectory(SECOND_CANDIDATE));
    assertThatThrownBy(() -> new MemberStateFile(disk, List.of(SECOND_CANDIDATE)))
        .hasMessageContaining("expected [coordinator-0, coordinator-1, coordinator-2]");
  }

  /** The file needs no checksum, because a node knows all of its values in advance. */
  @Test
  void eachFlippedBitOfTheOwnerFileIsDetected() throws IOException {
    Path file = getDataDirectory(VOTER).resolve("node.toml");
    byte[] intact = Files.readAllBytes(file);
    for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
      byte[] corrupt = intact.clone();
      corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(file, corrupt);
      assertThatThrownBy(() -> cluster.startNode(VOTER), "bit %d", bitIndex)
          .hasMessageContaining("node.toml");
    }
  }

  private void assertVoteSurvives(String fileName, String text, String replacement)
      throws IOException {
    cluster.killNode(VOTER);
    replaceText(VOTER, fileName, text, replacement);
    cluster.startNode(VOTER);
    assertThat(requestVote(SECOND_CANDIDATE)).as("%s in %s", replacement, fileName).isFalse();
    assertThat(requestVote(FIRST_CANDIDATE)).as("%s in %s", replacement, fileName).isTrue();
  }

  private boolean requestVote(String candidateId) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMember.GROUP_ID))
                    .setRequestorId(RaftPeerId.valueOf(candidateId).toByteString())
                    .setReplyId(RaftPeerId.valueOf(VOTER).toByteString()))
            .setCandidateTerm(TERM)
            .setCandidateLastEntry(TermIndex.valueOf(TERM - 1, 0).toProto())
            .build();
    RaftRpc.RaftMessage message =
        new RaftRpc.RaftMessage(RaftRpc.Operation.VOTE, request.toByteArray());
    return RequestVoteReplyProto.parseFrom(
            Futures.await(cluster.getNode(VOTER).getTransport().call(VOTER, message)))
        .getServerReply()
        .getSuccess();
  }

  private void replaceText(String nodeId, String fileName, String text, String replacement)
      throws IOException {
    Path file = getDataDirectory(nodeId).resolve(fileName);
    String contents = Files.readString(file, ISO_8859_1);
    assertThat(contents).contains(text);
    Files.writeString(file, contents.replace(text, replacement), ISO_8859_1);
  }

  private Path getDataDirectory(String nodeId) {
    return cluster.getConfig(nodeId).dataDirectories().getFirst();
  }
}
