package dev.trivet.catalog.raft;

import dev.trivet.storage.format.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;

/** Finds every entry of a log segment whose checksum is right, also after an unreadable one. */
final class SegmentScan {
  /** The smallest unit that a disk writes atomically. */
  static final int SECTOR_BYTES = 512;

  private static final int MAX_LENGTH_BYTES = 4;

  /** The first byte of every entry. Testing it avoids a checksum at most offsets. */
  private static final int TERM_FIELD_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  /** A varint length, an entry, and the CRC32C of both, in the bytes from start to end. */
  private record Frame(TermIndex entry, int start, int end) {}

  private final byte[] bytes;
  private final List<Frame> frames = new ArrayList<>();

  SegmentScan(Path path) throws IOException {
    bytes = Files.readAllBytes(path);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int start = 0;
    while (start + MAX_LENGTH_BYTES + Integer.BYTES < bytes.length) {
      int entryStart = start;
      int length = 0;
      do {
        length |= (bytes[entryStart] & 0x7f) << (7 * (entryStart - start));
      } while (bytes[entryStart++] < 0 && entryStart - start < MAX_LENGTH_BYTES);
      int end = entryStart + length;
      if (bytes[entryStart] == TERM_FIELD_TAG
          && end + Integer.BYTES <= bytes.length
          && buffer.getInt(end) == Checksums.compute(bytes, start, end - start)) {
        LogEntryProto entry = LogEntryProto.parseFrom(buffer.slice(entryStart, length));
        frames.add(new Frame(TermIndex.valueOf(entry), start, end + Integer.BYTES));
        start = end + Integer.BYTES;
      } else {
        start++;
      }
    }
  }

  List<TermIndex> listIntactEntries() {
    return frames.stream().map(Frame::entry).toList();
  }

  /**
   * Returns whether the gap after the first {@code readableCount} intact entries, which must not be
   * all, includes a sector that an append has not reached. Such a sector still has the earlier
   * entries, and then the zeros with which Ratis extends the file.
   */
  boolean hasUnwrittenSectorAfter(int readableCount) {
    int gapEnd = frames.get(readableCount).start;
    int start =
        readableCount == 0
            ? SegmentedRaftLogFormat.getHeaderLength()
            : frames.get(readableCount - 1).end;
    for (int end = (start / SECTOR_BYTES + 1) * SECTOR_BYTES; end <= gapEnd; end += SECTOR_BYTES) {
      if (IntStream.range(start, end).allMatch(offset -> bytes[offset] == 0)) {
        return true;
      }
      start = end;
    }
    return false;
  }
}
