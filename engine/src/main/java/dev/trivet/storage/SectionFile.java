package dev.trivet.storage;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.List;

/**
 * The contents of a data file: sections, a directory with their indexes, and a trailer.
 *
 * <p>The trailer keeps its layout in every version: the directory's length, the format version, the
 * key hash version, a checksum of those three and the directory, and a magic number.
 */
final class SectionFile {
  static final int FORMAT_VERSION = 1;
  static final int TRAILER_BYTES = 5 * Integer.BYTES;
  static final int UNCHECKED_BYTES = 2 * Integer.BYTES;
  private static final int MAGIC = 0x54565254; // "TRVT"
  private static final int MAX_DIRECTORY_BYTES = 1 << 30;

  private final StripedFileWriter writer;
  private final ByteOutput directory = new ByteOutput();
  private long sectionOffset;

  SectionFile(StripedFileWriter writer) {
    this.writer = writer;
  }

  /**
   * Returns the sections of a file. Throws DATA_CORRUPTED if it is torn or damaged, and
   * FEATURE_NOT_SUPPORTED if it is intact but has another version.
   */
  static List<Section> readSections(StripedFile file, IoAccount account) {
    long size = file.readSize();
    checkIntact(size >= TRAILER_BYTES, file, "it is too short");
    ByteInput trailer = new ByteInput(readTail(file, size, TRAILER_BYTES, account), 0);
    int directoryLength = trailer.readInt();
    int formatVersion = trailer.readInt();
    int hashVersion = trailer.readInt();
    int checksum = trailer.readInt();
    long maxLength = Math.min(size - TRAILER_BYTES, MAX_DIRECTORY_BYTES);
    boolean hasTrailer =
        trailer.readInt() == MAGIC && directoryLength >= 0 && directoryLength <= maxLength;
    checkIntact(hasTrailer, file, "it has no valid trailer");
    int tailLength = directoryLength + TRAILER_BYTES;
    byte[] tail = readTail(file, size, tailLength, account);
    checkIntact(
        Checksums.compute(tail, 0, tailLength - UNCHECKED_BYTES) == checksum,
        file,
        "its directory has a wrong checksum");
    if (formatVersion != FORMAT_VERSION || hashVersion != KeyHasher.VERSION) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has format version %d and key hash version %d, but this release reads only %d and %d"
              .formatted(
                  file.getPartName(0),
                  formatVersion,
                  hashVersion,
                  FORMAT_VERSION,
                  KeyHasher.VERSION));
    }
    return parseDirectory(file, tail, directoryLength);
  }

  /** Appends to the current section. */
  void appendData(byte[] data, int length) {
    writer.append(data, length);
  }

  /** Ends the current section, and starts the next. */
  void endSection(int bucket, SectionIndex index) {
    directory.writeVarLong(bucket);
    directory.writeVarLong(sectionOffset);
    directory.writeVarLong(index.bytes().length);
    directory.writeBytes(index.bytes(), 0, index.bytes().length);
    sectionOffset = writer.getSize();
  }

  /** Makes the file durable, and returns its sections. */
  List<Section> commit() {
    int directoryLength = directory.getSize();
    directory.writeInt(directoryLength);
    directory.writeInt(FORMAT_VERSION);
    directory.writeInt(KeyHasher.VERSION);
    directory.writeInt(Checksums.compute(directory.getData(), 0, directory.getSize()));
    directory.writeInt(MAGIC);
    writer.append(directory.getData(), directory.getSize());
    return parseDirectory(writer.commit(), directory.getData(), directoryLength);
  }

  private static List<Section> parseDirectory(StripedFile file, byte[] directory, int length) {
    List<Section> sections = new ArrayList<>();
    ByteInput input = new ByteInput(directory, 0);
    while (input.getPosition() < length) {
      int bucket = input.readVarInt();
      long offset = input.readVarLong();
      SectionIndex index = new SectionIndex(input.readBytes(input.readVarInt()));
      sections.add(new Section(bucket, index, file, offset));
    }
    return sections;
  }

  private static byte[] readTail(StripedFile file, long size, int length, IoAccount account) {
    return file.startRead(List.of(new ByteRange(size - length, size)), account).get();
  }

  private static void checkIntact(boolean isIntact, StripedFile file, String problem) {
    if (!isIntact) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED, file.getPartName(0) + " is unreadable because " + problem);
    }
  }
}
