package dev.trivet.storage.repair;

import static dev.trivet.storage.file.SectionDirectory.TRAILER_BYTES;
import static dev.trivet.storage.file.SectionDirectory.UNCHECKED_BYTES;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Reads a verified section entry from a file whose last {@link SectionDirectory} is damaged. */
public record DirectoryRecovery(StripedFile file, IoAccount account) {
  /** The format that has a checksum for each entry, but no backup. */
  private static final int CORRECTED_FORMAT_VERSION = 2;

  /** Covers over 300 sections. The time of a correction grows with its square. */
  private static final int MAX_CORRECTED_BYTES = 4096;

  public Optional<Section> findSection(int bucket) {
    return DiskSet.tryRead(this::readCorrectedSections).orElse(List.of()).stream()
        .filter(section -> section.bucket() == bucket)
        .findFirst()
        .or(() -> findBackup(bucket));
  }

  /** An intact directory that lacks {@code bucket} ends the search. */
  private Optional<Section> findBackup(int bucket) {
    return new SectionEntrySearch(file, account)
        .findLastMatch(
            TRAILER_BYTES,
            (data, index, offset) ->
                isTrailerWithBackup(data, index)
                    ? readBackup(bucket, offset + TRAILER_BYTES)
                    : Optional.empty())
        .flatMap(sections -> sections.stream().findFirst());
  }

  private static boolean isTrailerWithBackup(byte[] data, int index) {
    for (int version = CORRECTED_FORMAT_VERSION + 1;
        version <= SectionDirectory.FORMAT_VERSION;
        version++) {
      if (SectionDirectory.isTrailer(data, index, version)) {
        return true;
      }
    }
    return false;
  }

  private Optional<List<Section>> readBackup(int bucket, long end) {
    SectionDirectory backup = new SectionDirectory(file, account, () -> end, new byte[0]);
    return DiskSet.tryRead(() -> backup.findSection(bucket).stream().toList());
  }

  /**
   * Undoes the damage of one byte in the directory or the trailer. Wider damage can pass for that
   * by chance, so every entry must then match its checksum, and the buckets must ascend.
   */
  private List<Section> readCorrectedSections() {
    long size = file.readSize();
    ByteRange range = new ByteRange(Math.max(0, size - MAX_CORRECTED_BYTES), size);
    if (size <= TRAILER_BYTES) {
      return List.of();
    }
    List<byte[]> corrections =
        listCorrections(
            Arrays.copyOf(file.startRead(List.of(range), account).get(), range.getLength()));
    if (corrections.size() != 1) {
      return List.of();
    }
    SectionDirectory.Contents contents =
        new SectionDirectory(file, account, () -> size, corrections.getFirst()).readContents();
    List<Integer> buckets = contents.sections().stream().map(Section::bucket).toList();
    return contents.isComplete() && buckets.equals(buckets.stream().sorted().distinct().toList())
        ? contents.sections()
        : List.of();
  }

  private static List<byte[]> listCorrections(byte[] suffix) {
    List<byte[]> corrections = new ArrayList<>();
    if (!isIntact(suffix)) {
      for (int index = findDirectoryStart(suffix); index < suffix.length; index++) {
        TimeSlice.checkpoint();
        byte[] candidate = suffix.clone();
        for (int value = Byte.MIN_VALUE; value <= Byte.MAX_VALUE; value++) {
          candidate[index] = (byte) value;
          if (isIntact(candidate)) {
            corrections.add(candidate.clone());
          }
        }
      }
    }
    return corrections;
  }

  private static boolean isIntact(byte[] suffix) {
    int start = findDirectoryStart(suffix);
    int checksumIndex = suffix.length - UNCHECKED_BYTES;
    return SectionDirectory.isTrailer(
            suffix, suffix.length - TRAILER_BYTES, CORRECTED_FORMAT_VERSION)
        && Checksums.compute(suffix, start, checksumIndex - start)
            == new ByteInput(suffix, checksumIndex).readInt();
  }

  /** Returns the start of the trailer if that states an impossible length. */
  private static int findDirectoryStart(byte[] suffix) {
    int trailerStart = suffix.length - TRAILER_BYTES;
    int length = new ByteInput(suffix, trailerStart).readInt();
    return length > 0 && length <= trailerStart ? trailerStart - length : trailerStart;
  }
}
