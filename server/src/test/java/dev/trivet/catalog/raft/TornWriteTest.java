package dev.trivet.catalog.raft;

import static dev.trivet.catalog.raft.SegmentScan.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.View;
import dev.trivet.catalog.raft.RaftRpc.Operation;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.DiskFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 3000: a power loss stores any subset of the sectors of the log's unsynced write. */
class TornWriteTest extends FollowerFixture {
  private static final int ENTRY_COUNT = 4;
  private static final String CORRUPTION_MESSAGE = "follow a corrupt one";

  private Path segment;

  /** The segment after the write. */
  private byte[] writtenBytes;

  /** The contents of {@link SyncedIndexFile} during the write. */
  private byte[] earlierIndexBytes;

  @Test
  void everySubsetOfSectorsLeavesAPrefixOfTheLog() throws IOException {
    appendEntries(1);
    int headerBytes = SegmentedRaftLogFormat.getHeaderLength();
    // Entry 0 has a length of one byte, and a checksum.
    int writeStart = headerBytes + 1 + writtenBytes[headerBytes] + Integer.BYTES;
    int sectorCount = Math.ceilDiv(writtenBytes.length, SECTOR_BYTES);
    assertThat(sectorCount).isBetween(5, 10);
    restoreEarlierIndex();

    for (int lostMask = 1; lostMask < 1 << sectorCount; lostMask++) {
      byte[] bytes = writtenBytes.clone();
      for (int sector = 0; sector < sectorCount; sector++) {
        if ((lostMask & (1 << sector)) != 0) {
          int end = Math.min(bytes.length, (sector + 1) * SECTOR_BYTES);
          Arrays.fill(bytes, Math.max(writeStart, sector * SECTOR_BYTES), end, (byte) 0);
        }
      }
      Files.write(segment, bytes);
      assertThat(listIndexes()).as("lostMask %d", lostMask).startsWith(0L).doesNotContain(4L);
    }
  }

  /** With term 2, the write is the first of a new segment. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void memberReplacesTheTornEntries(long term) throws IOException {
    appendEntries(term);
    restoreEarlierIndex();
    eraseSecondSector();

    startFollower();
    assertThat(isAcknowledged(sendEntry(3, 1))).isTrue();
    stopFollower();

    assertThat(new LogDirectory(disk).scanIntactEntries())
        .map(entry -> entry.getTerm() + ":" + entry.getIndex())
        .containsExactly("1:0", "3:1");
  }

  @Test
  void zeroedSectorOfAcknowledgedEntriesIsCorruption() throws IOException {
    appendEntries(1);
    eraseSecondSector();

    assertThatThrownBy(this::startFollower).hasMessageContaining(CORRUPTION_MESSAGE);
  }

  /** A power loss can revert the synced index, so the kind of damage counts too. */
  @Test
  void flippedBitAfterTheSyncedIndexIsCorruption() throws IOException {
    appendEntries(1);
    restoreEarlierIndex();
    writtenBytes[SECTOR_BYTES] ^= 1;
    Files.write(segment, writtenBytes);

    assertThatThrownBy(this::startFollower).hasMessageContaining(CORRUPTION_MESSAGE);
  }

  @Test
  void zeroedSectorIsCorruptionWithoutAReadableSyncedIndex() throws IOException {
    appendEntries(1);
    eraseSecondSector();
    Path indexFile = disk.getRoot().resolve(SyncedIndexFile.FILE_NAME);

    Files.write(indexFile, new byte[earlierIndexBytes.length]);
    assertThatThrownBy(this::listIndexes).hasMessageContaining(CORRUPTION_MESSAGE);
    Files.delete(indexFile);
    assertThatThrownBy(this::listIndexes).hasMessageContaining(CORRUPTION_MESSAGE);
  }

  @Test
  void syncedIndexFollowsAStartAndATruncation() throws IOException {
    appendEntries(1);
    restoreEarlierIndex();

    startFollower();
    assertThat(new SyncedIndexFile(disk).readIndex()).hasValue(ENTRY_COUNT);
    assertThat(isAcknowledged(sendEntry(2, 1))).isTrue();
    assertThat(new SyncedIndexFile(disk).readIndex()).hasValue(1);
  }

  /** Bug 3520. The state machine's flush lowers the synced index, so no entry may precede it. */
  @Test
  void largestAppendIsNotWrittenBeforeTheSyncedIndexIsLowered() throws IOException {
    appendEntries(1);
    startFollower();
    AppendEntriesRequestProto.Builder request = createAppend(2, 1);
    request.addEntries(request.getEntries(0).toBuilder().setIndex(2));
    int remainingBytes =
        RaftSettings.MAX_FRAMED_ENTRY_SIZE.getSizeInt()
            - 2 * request.getEntries(0).getSerializedSize();
    int framingBytes = createViewEntry(2, 3, 1 << 22).getSerializedSize() - (1 << 22);
    request.addEntries(createViewEntry(2, 3, remainingBytes - framingBytes));
    assertThat(request.getEntries(2).getSerializedSize()).isEqualTo(remainingBytes);

    disk.setFault(DiskFault.STALLED);
    CompletableFuture<byte[]> reply = sendMessage(Operation.APPEND, request);
    try {
      waitUntil(TornWriteTest::isFlushing);
      assertThat(new LogDirectory(disk).scanIntactEntries())
          .containsExactly(TermIndex.valueOf(1, 0));
    } finally {
      disk.setFault(DiskFault.NONE);
    }
    assertThat(isAcknowledged(reply)).isTrue();
  }

  private static boolean isFlushing() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.toString().contains("CatalogStateMachine.flush("));
  }

  private static LogEntryProto createViewEntry(long term, long index, int textLength) {
    View view = new View("wide", "x".repeat(textLength), List.of(), List.of());
    byte[] data = StoredFormat.encode(new Change.CreateView(view, true));
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(data)))
        .build();
  }

  /** Appends entries of over one sector each after entry 0, and stops the follower. */
  private void appendEntries(long term) throws IOException {
    earlierIndexBytes = disk.readFile(SyncedIndexFile.FILE_NAME, new IoAccount());
    AppendEntriesRequestProto.Builder request = createAppend(term, 1).clearEntries();
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      request.addEntries(createViewEntry(term, index, SECTOR_BYTES));
    }
    assertThat(isAcknowledged(sendMessage(Operation.APPEND, request))).isTrue();
    stopFollower();
    segment = findSegment(FIRST, "wide");
    writtenBytes = Files.readAllBytes(segment);
  }

  private void restoreEarlierIndex() throws IOException {
    Files.write(disk.getRoot().resolve(SyncedIndexFile.FILE_NAME), earlierIndexBytes);
  }

  private void eraseSecondSector() throws IOException {
    Arrays.fill(writtenBytes, SECTOR_BYTES, 2 * SECTOR_BYTES, (byte) 0);
    Files.write(segment, writtenBytes);
  }

  private List<Long> listIndexes() throws IOException {
    return new LogDirectory(disk)
        .listEntries(RaftLog.INVALID_LOG_INDEX).stream().map(EntryChecksum::index).toList();
  }
}
