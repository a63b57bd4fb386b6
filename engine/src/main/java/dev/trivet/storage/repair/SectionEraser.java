package dev.trivet.storage.repair;

import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.FileEditor;
import dev.trivet.io.disk.FileSpan;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.RowGroupIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Frees the chunks of a file's deleted sections in place. Each section's {@code Tombstone} is
 * durable before its first hole, so no restart lists a section that has lost bytes. A reader that
 * still has such a section fails a checksum, and reads another replica.
 */
final class SectionEraser {
  /** The usual unit in which a file system frees space. */
  private static final int BLOCK_BYTES = 4096;

  private static final int MAX_HOLE_BYTES = 1 << 30;

  private final StripedFile file;
  private final Map<Integer, FileEditor> editorsByPart = new TreeMap<>();
  private final List<ByteRange> tombstoneRanges = new ArrayList<>();
  private final ByteOutput tombstoneBytes = new ByteOutput();
  private final List<ByteRange> chunkRanges = new ArrayList<>();

  /** Reads the entries of the sections of {@code file} that are not in {@code liveBuckets}. */
  SectionEraser(StripedFile file, Set<Integer> liveBuckets, IoAccount account) {
    this.file = file;
    file.parts()
        .forEach(
            (part, disk) -> editorsByPart.put(part, new FileEditor(disk, file.getPartName(part))));
    new SectionDirectory(file, account)
        .streamEntries(bucket -> !liveBuckets.contains(bucket))
        .forEach(this::addSection);
    chunkRanges.sort(Comparator.comparingLong(ByteRange::start));
  }

  /** Returns the bytes that are free as holes, with those of earlier calls. Idempotent. */
  long eraseSections() {
    long holeBytes =
        editorsByPart.keySet().stream()
            .flatMap(part -> listHoles(part).stream())
            .mapToLong(SectionEraser::countFreedBytes)
            .sum();
    if (holeBytes == 0 || editorsByPart.values().stream().anyMatch(FileEditor::hasOtherLinks)) {
      return 0;
    }
    writeTombstones();
    for (var editor : editorsByPart.entrySet()) {
      if (!editor.getValue().punchHoles(listHoles(editor.getKey()))) {
        return 0;
      }
    }
    return holeBytes;
  }

  /** Also writes those that are set, which only the page cache may have after a failed sync. */
  void writeTombstones() {
    editorsByPart.forEach(
        (part, editor) -> {
          List<FileSpan> spans = file.findSpans(tombstoneRanges, part);
          if (!spans.isEmpty()) {
            editor.overwriteSpans(spans, tombstoneBytes.getData());
          }
        });
  }

  private void addSection(SectionDirectory.VerifiedEntry entry) {
    byte[] maskedBytes = entry.state().getMaskedBytes();
    tombstoneBytes.writeBytes(maskedBytes, 0, maskedBytes.length);
    tombstoneRanges.add(entry.tombstone().getMaskedRange());
    ByteRange keptRange = entry.tombstone().range();
    for (RowGroupIndex rowGroup : entry.section().index().readRowGroups()) {
      for (int column = 0; column < rowGroup.getColumnCount(); column++) {
        long start = entry.section().getChunkOffset(rowGroup.getNumber(), column);
        long end = start + rowGroup.getChunkLength(column);
        boolean hasTombstone = start <= keptRange.start() && keptRange.start() < end;
        chunkRanges.add(new ByteRange(hasTombstone ? keptRange.end() : start, end));
      }
    }
  }

  /** Merges adjacent chunks, because only a hole that covers a whole block frees it. */
  private List<FileSpan> listHoles(int part) {
    List<FileSpan> holes = new ArrayList<>();
    for (ByteRange range : chunkRanges) {
      for (FileSpan span : file.findSpans(List.of(range), part)) {
        int mergedLength =
            !holes.isEmpty() && canMerge(holes.getLast(), span) ? holes.removeLast().length() : 0;
        holes.add(new FileSpan(span.position() - mergedLength, 0, mergedLength + span.length()));
      }
    }
    holes.removeIf(hole -> countFreedBytes(hole) == 0);
    return holes;
  }

  private static boolean canMerge(FileSpan first, FileSpan second) {
    return first.position() + first.length() == second.position()
        && (long) first.length() + second.length() <= MAX_HOLE_BYTES;
  }

  private static long countFreedBytes(FileSpan hole) {
    long endBlock = (hole.position() + hole.length()) / BLOCK_BYTES;
    return Math.max(0, endBlock - Math.ceilDiv(hole.position(), BLOCK_BYTES)) * BLOCK_BYTES;
  }
}
