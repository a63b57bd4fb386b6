package dev.trivet.storage.file;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The end of a data file: an entry for each section, a directory of the entries, and a trailer. An
 * entry has the section's index and the offset of each chunk. Entries are read one at a time, so
 * their total size has no limit. From version 3, the directory starts with the id of the load, and
 * the file has all three parts twice. The first set is the backup for {@code DirectoryRecovery}.
 * Version 4 only adds an encoding of chunks.
 *
 * <p>The trailer keeps its layout in every version: the directory's length, the format version, the
 * key hash version, a checksum of those three and the directory, and a magic number.
 */
public final class SectionDirectory {
  public static final int FORMAT_VERSION = 4;
  public static final int TRAILER_BYTES = 5 * Integer.BYTES;
  public static final int UNCHECKED_BYTES = 2 * Integer.BYTES;
  public static final int MAGIC = 0x54565254; // "TRVT"

  /** A damaged length must not size an allocation, so the checksum is verified in pieces. */
  private static final int CHECKSUM_PIECE_BYTES = 1 << 20;

  /**
   * The sections whose entries are intact and have no tombstone.
   *
   * @param isComplete whether no entry is damaged
   * @param needsCheck whether the file has a tombstone or no backup; see {@code FileRewriter}
   */
  public record Contents(List<Section> sections, boolean isComplete, boolean needsCheck) {}

  /** A section, deleted or not, and the {@code state} of its {@code tombstone}. */
  public record VerifiedEntry(Section section, Tombstone tombstone, Tombstone.State state) {}

  private record Trailer(
      long directoryStart, int directoryLength, int formatVersion, int hashVersion, int checksum) {
    boolean hasBackup() {
      return formatVersion >= 3;
    }
  }

  private record Entry(int bucket, long start, int length, int checksum) {}

  private final StripedFile file;
  private final IoAccount account;
  private final LongSupplier readEnd;
  private final byte[] correctedSuffix;

  public SectionDirectory(StripedFile file, IoAccount account) {
    this(file, account, file::readSize, new byte[0]);
  }

  /**
   * The trailer ends at {@code readEnd}, and {@code correctedSuffix} replaces the bytes up to
   * there.
   */
  public SectionDirectory(
      StripedFile file, IoAccount account, LongSupplier readEnd, byte[] correctedSuffix) {
    this.file = file;
    this.account = account;
    this.readEnd = readEnd;
    this.correctedSuffix = correctedSuffix;
  }

  /** Appends the entries of {@code sections}, the directory and the trailer, after their backup. */
  static void write(List<Section> sections, StripedFileWriter writer) {
    writeCopy(sections, writer);
    writeCopy(sections, writer);
  }

  /**
   * Returns whether the fixed fields of a trailer of {@code formatVersion} follow {@code index}.
   */
  public static boolean isTrailer(byte[] data, int index, int formatVersion) {
    ByteInput input = new ByteInput(data, index + Integer.BYTES);
    boolean hasVersions = input.readInt() == formatVersion && input.readInt() == KeyHasher.VERSION;
    input.skipBytes(Integer.BYTES);
    return hasVersions && input.readInt() == MAGIC;
  }

  private static void writeCopy(List<Section> sections, StripedFileWriter writer) {
    ByteOutput directory = new ByteOutput();
    directory.writeSignedVarLong(writer.getFile().loadId());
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
   * Reads the file's sections. Throws DATA_CORRUPTED if its directory is torn or damaged, and
   * FEATURE_NOT_SUPPORTED if that is intact but has an unknown version.
   */
  public Contents readContents() {
    Trailer trailer = readTrailer();
    if (trailer.formatVersion == 1) {
      List<Section> sections = readDirectory(trailer, this::readVersion1Section);
      sections.removeIf(
          section ->
              verifyVersion1Section(section).filter(entry -> entry.state.isSet()).isPresent());
      return new Contents(sections, true, true);
    }
    List<Entry> entries = readDirectory(trailer, SectionDirectory::readEntry);
    List<Section> sections = new ArrayList<>();
    boolean isComplete = true;
    for (Entry entry : entries) {
      Optional<VerifiedEntry> verified = readSection(entry);
      isComplete &= verified.isPresent();
      verified.flatMap(SectionDirectory::getLiveSection).ifPresent(sections::add);
    }
    return new Contents(
        sections, isComplete, !trailer.hasBackup() || sections.size() < entries.size());
  }

  /** Lazily reads those sections of {@code buckets} whose tombstones have a known state. */
  public Stream<VerifiedEntry> streamEntries(IntPredicate buckets) {
    Trailer trailer = readTrailer();
    return trailer.formatVersion == 1
        ? readDirectory(trailer, this::readVersion1Section).stream()
            .filter(section -> buckets.test(section.bucket()))
            .flatMap(section -> verifyVersion1Section(section).stream())
        : readDirectory(trailer, SectionDirectory::readEntry).stream()
            .filter(entry -> buckets.test(entry.bucket))
            .flatMap(entry -> readSection(entry).stream());
  }

  public boolean hasBackup() {
    return readTrailer().hasBackup();
  }

  /** Like {@link #readContents}, for one section from version 2 on. A damaged entry throws too. */
  public Optional<Section> findSection(int bucket) {
    return readDirectory(readTrailer(), SectionDirectory::readEntry).stream()
        .filter(entry -> entry.bucket == bucket)
        .findFirst()
        .flatMap(
            entry -> {
              Optional<VerifiedEntry> section = readSection(entry);
              checkIntact(section.isPresent(), "the entry of bucket " + bucket + " is damaged");
              return section.flatMap(SectionDirectory::getLiveSection);
            });
  }

  /** Returns the buckets whose entries and backups are intact, without their indexes in memory. */
  public Set<Integer> findIntactBuckets() {
    Trailer trailer = readTrailer();
    if (trailer.formatVersion == 1) {
      return Set.copyOf(readDirectory(trailer, input -> readVersion1Section(input).bucket()));
    }
    List<Entry> entries = readDirectory(trailer, SectionDirectory::readEntry);
    Set<Integer> buckets = new HashSet<>(verifyEntries(entries));
    if (trailer.hasBackup()) {
      Trailer backupTrailer = readTrailer(entries.getFirst().start);
      buckets.retainAll(verifyEntries(readDirectory(backupTrailer, SectionDirectory::readEntry)));
    }
    return buckets;
  }

  private Set<Integer> verifyEntries(List<Entry> entries) {
    return entries.stream()
        .filter(
            entry ->
                DiskSet.tryRead(() -> computeChecksum(entry.start, entry.start + entry.length))
                    .equals(Optional.of(entry.checksum)))
        .map(Entry::bucket)
        .collect(Collectors.toSet());
  }

  /**
   * Throws if the trailer or the directory is damaged, or if a part of the file is missing or has
   * another size, which displaces them.
   */
  public void checkDirectory() {
    verifyDirectory(readTrailer());
  }

  private void verifyDirectory(Trailer trailer) {
    long end = trailer.directoryStart + trailer.directoryLength + TRAILER_BYTES - UNCHECKED_BYTES;
    checkIntact(
        computeChecksum(trailer.directoryStart, end) == trailer.checksum,
        "its directory has a wrong checksum");
  }

  private Trailer readTrailer() {
    return readTrailer(readEnd.getAsLong());
  }

  private Trailer readTrailer(long size) {
    checkIntact(size >= TRAILER_BYTES, "it is too short");
    ByteInput input = new ByteInput(readBytes(size - TRAILER_BYTES, TRAILER_BYTES), 0);
    int length = input.readInt();
    long start = size - TRAILER_BYTES - length;
    Trailer trailer = new Trailer(start, length, input.readInt(), input.readInt(), input.readInt());
    checkIntact(input.readInt() == MAGIC && length > 0 && start >= 0, "it has no valid trailer");
    return trailer;
  }

  private <T> List<T> readDirectory(Trailer trailer, Function<ByteInput, T> readElement) {
    long start = trailer.directoryStart;
    int length = trailer.directoryLength;
    verifyDirectory(trailer);
    checkVersions(trailer.formatVersion, trailer.hashVersion);
    ByteInput directory = new ByteInput(readBytes(start, length), 0);
    if (trailer.formatVersion >= 3) {
      long loadId = directory.readSignedVarLong();
      checkIntact(loadId == file.loadId(), "it belongs to load " + loadId);
    }
    List<T> elements = new ArrayList<>();
    while (directory.getPosition() < length) {
      elements.add(readElement.apply(directory));
    }
    return elements;
  }

  private static Entry readEntry(ByteInput directory) {
    return new Entry(
        directory.readVarInt(),
        directory.readVarLong(),
        directory.readVarInt(),
        directory.readInt());
  }

  /** Writes the part of an entry that is equal on all replicas. The chunk offsets follow it. */
  public static void writeEntryPrefix(Section section, ByteOutput entry) {
    byte[] index = section.index().bytes();
    entry.writeVarLong(index.length);
    entry.writeBytes(index, 0, index.length);
    entry.writeVarLong(section.chunkOffsets().length);
    entry.writeVarLong(section.chunkOffsets()[0].length);
  }

  private static void writeEntry(Section section, ByteOutput entry) {
    writeEntryPrefix(section, entry);
    for (long[] offsets : section.chunkOffsets()) {
      for (int i = 0; i < offsets.length; i++) {
        entry.writeVarLong(offsets[i] - (i == 0 ? 0 : offsets[i - 1]));
      }
    }
  }

  private Optional<VerifiedEntry> readSection(Entry entry) {
    Tombstone tombstone =
        new Tombstone(new ByteRange(entry.start, entry.start + entry.length), entry.checksum);
    return tombstone
        .readState(file, account)
        .map(
            state ->
                new VerifiedEntry(
                    decodeSection(entry.bucket, new ByteInput(state.bytes(), 0)),
                    tombstone,
                    state));
  }

  private Optional<VerifiedEntry> verifyVersion1Section(Section section) {
    return Tombstone.locateInBlocks(section)
        .flatMap(
            tombstone ->
                tombstone
                    .readState(file, account)
                    .map(state -> new VerifiedEntry(section, tombstone, state)));
  }

  private static Optional<Section> getLiveSection(VerifiedEntry entry) {
    return entry.state.isSet() ? Optional.empty() : Optional.of(entry.section);
  }

  private Section decodeSection(int bucket, ByteInput entry) {
    SectionIndex index = new SectionIndex(entry.readBytes(entry.readVarInt()));
    int columnCount = entry.readVarInt();
    long[][] chunkOffsets = new long[columnCount][entry.readVarInt()];
    readChunkOffsets(entry, chunkOffsets);
    return new Section(bucket, index, file, chunkOffsets);
  }

  public static void readChunkOffsets(ByteInput entry, long[][] chunkOffsets) {
    for (long[] offsets : chunkOffsets) {
      for (int i = 0; i < offsets.length; i++) {
        offsets[i] = entry.readVarLong() + (i == 0 ? 0 : offsets[i - 1]);
      }
    }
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
    long suffixStart =
        correctedSuffix.length == 0 ? Long.MAX_VALUE : readEnd.getAsLong() - correctedSuffix.length;
    if (start >= suffixStart) {
      int index = (int) (start - suffixStart);
      return Arrays.copyOfRange(correctedSuffix, index, index + length + ByteInput.PADDING_BYTES);
    }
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
