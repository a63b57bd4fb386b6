package dev.trivet.storage;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of a data file: an entry for each section, a directory of the entries, and a trailer. An
 * entry has the section's index and the offset of each chunk. Entries are read one at a time, so
 * their total size has no limit.
 *
 * <p>The trailer keeps its layout in every version: the directory's length, the format version, the
 * key hash version, a checksum of those three and the directory, and a magic number.
 */
final class SectionDirectory {
  static final int FORMAT_VERSION = 2;
  static final int TRAILER_BYTES = 5 * Integer.BYTES;
  static final int UNCHECKED_BYTES = 2 * Integer.BYTES;
  private static final int MAGIC = 0x54565254; // "TRVT"

  /** A damaged length must not size an allocation, so the checksum is verified in pieces. */
  private static final int CHECKSUM_PIECE_BYTES = 1 << 20;

  private final StripedFile file;
  private final IoAccount account;

  SectionDirectory(StripedFile file, IoAccount account) {
    this.file = file;
    this.account = account;
  }

  /** Appends the entries of {@code sections}, the directory and the trailer. */
  static void write(List<Section> sections, StripedFileWriter writer) {
    ByteOutput directory = new ByteOutput();
    ByteOutput entry = new ByteOutput();
    for (Section section : sections) {
      entry.clear();
      writeEntry(section, entry);
      directory.writeVarLong(section.bucket());
      directory.writeVarLong(writer.getSize());
      directory.writeVarLong(entry.getSize());
      directory.writeInt(Checksums.compute(entry.getData(), 0, entry.getSize()));
      writer.append(entry.getData(), entry.getSize());
    }
    directory.writeInt(directory.getSize());
    directory.writeInt(FORMAT_VERSION);
    directory.writeInt(KeyHasher.VERSION);
    directory.writeInt(Checksums.compute(directory.getData(), 0, directory.getSize()));
    directory.writeInt(MAGIC);
    writer.append(directory.getData(), directory.getSize());
  }

  /**
   * Returns the sections of the file. Throws DATA_CORRUPTED if it is torn or damaged, and
   * FEATURE_NOT_SUPPORTED if it is intact but has an unknown version.
   */
  List<Section> readSections() {
    long size = file.readSize();
    checkIntact(size >= TRAILER_BYTES, "it is too short");
    ByteInput trailer = new ByteInput(readBytes(size - TRAILER_BYTES, TRAILER_BYTES), 0);
    int length = trailer.readInt();
    int formatVersion = trailer.readInt();
    int hashVersion = trailer.readInt();
    int checksum = trailer.readInt();
    long start = size - TRAILER_BYTES - length;
    checkIntact(trailer.readInt() == MAGIC && length > 0 && start >= 0, "it has no valid trailer");
    checkIntact(
        computeChecksum(start, size - UNCHECKED_BYTES) == checksum,
        "its directory has a wrong checksum");
    checkVersions(formatVersion, hashVersion);
    ByteInput directory = new ByteInput(readBytes(start, length), 0);
    List<Section> sections = new ArrayList<>();
    while (directory.getPosition() < length) {
      sections.add(formatVersion == 1 ? readVersion1Section(directory) : readSection(directory));
    }
    return sections;
  }

  private static void writeEntry(Section section, ByteOutput entry) {
    byte[] index = section.index().bytes();
    entry.writeVarLong(index.length);
    entry.writeBytes(index, 0, index.length);
    entry.writeVarLong(section.chunkOffsets().length);
    entry.writeVarLong(section.chunkOffsets()[0].length);
    for (long[] offsets : section.chunkOffsets()) {
      for (int i = 0; i < offsets.length; i++) {
        entry.writeVarLong(offsets[i] - (i == 0 ? 0 : offsets[i - 1]));
      }
    }
  }

  private Section readSection(ByteInput directory) {
    int bucket = directory.readVarInt();
    long start = directory.readVarLong();
    int length = directory.readVarInt();
    byte[] bytes = readBytes(start, length);
    checkIntact(
        Checksums.compute(bytes, 0, length) == directory.readInt(),
        "the index of bucket " + bucket + " has a wrong checksum");
    ByteInput entry = new ByteInput(bytes, 0);
    SectionIndex index = new SectionIndex(entry.readBytes(entry.readVarInt()));
    int columnCount = entry.readVarInt();
    long[][] chunkOffsets = new long[columnCount][entry.readVarInt()];
    for (long[] offsets : chunkOffsets) {
      for (int i = 0; i < offsets.length; i++) {
        offsets[i] = entry.readVarLong() + (i == 0 ? 0 : offsets[i - 1]);
      }
    }
    return new Section(bucket, index, file, chunkOffsets);
  }

  /** Version 1 has the index in the directory, and stores one row group after another. */
  private Section readVersion1Section(ByteInput directory) {
    int bucket = directory.readVarInt();
    long offset = directory.readVarLong();
    SectionIndex index = new SectionIndex(directory.readBytes(directory.readVarInt()));
    List<RowGroupIndex> rowGroups = index.readRowGroups();
    long[][] chunkOffsets = new long[rowGroups.getFirst().getColumnCount()][rowGroups.size()];
    for (RowGroupIndex rowGroup : rowGroups) {
      for (int column = 0; column < chunkOffsets.length; column++) {
        chunkOffsets[column][rowGroup.getNumber()] = offset;
        offset += rowGroup.getChunkLength(column);
      }
    }
    return new Section(bucket, index, file, chunkOffsets);
  }

  private int computeChecksum(long start, long end) {
    CRC32C checksum = new CRC32C();
    for (long offset = start; offset < end; offset += CHECKSUM_PIECE_BYTES) {
      int length = (int) Math.min(CHECKSUM_PIECE_BYTES, end - offset);
      checksum.update(readBytes(offset, length), 0, length);
    }
    return (int) checksum.getValue();
  }

  private byte[] readBytes(long start, int length) {
    return file.startRead(List.of(new ByteRange(start, start + length)), account).get();
  }

  private void checkVersions(int formatVersion, int hashVersion) {
    if (formatVersion > FORMAT_VERSION || hashVersion != KeyHasher.VERSION) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has format version %d and key hash version %d, but this release reads only formats up to %d and key hash %d"
              .formatted(
                  file.getPartName(0),
                  formatVersion,
                  hashVersion,
                  FORMAT_VERSION,
                  KeyHasher.VERSION));
    }
  }

  private void checkIntact(boolean isIntact, String problem) {
    if (!isIntact) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED, file.getPartName(0) + " is unreadable because " + problem);
    }
  }
}
