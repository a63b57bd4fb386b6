package dev.trivet.storage.write;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.storage.format.Checksums;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Unsealed rows in BatchCodec's form. They may move to a spill file while other threads read. */
public final class StagedBatch {
  /** An order that does not depend on arrival, and is therefore the same on every replica. */
  public static final Comparator<StagedBatch> WRITER_ORDER =
      Comparator.<StagedBatch>comparingLong(batch -> batch.writerId)
          .thenComparingInt(batch -> batch.sequence);

  /** Where a spilled batch is, and the checksum of its bytes. */
  record Location(DiskFile file, long offset, int checksum) {}

  public final BatchSummary summary;
  final int length;
  final long writerId;
  final int sequence;
  private volatile byte @Nullable [] bytes;
  private volatile @Nullable Location location;

  public StagedBatch(long writerId, int sequence, BatchSummary summary, byte[] bytes) {
    this(writerId, sequence, summary, bytes.length);
    this.bytes = bytes;
  }

  private StagedBatch(long writerId, int sequence, BatchSummary summary, int length) {
    this.writerId = writerId;
    this.sequence = sequence;
    this.summary = summary;
    this.length = length;
  }

  /** Returns the spilled batch that {@link #writeEntry} has described. */
  static StagedBatch readEntry(ByteInput input, List<DiskFile> files) {
    StagedBatch batch =
        new StagedBatch(
            input.readSignedVarLong(),
            input.readVarInt(),
            BatchSummary.read(input),
            input.readVarInt());
    batch.location =
        new Location(files.get(input.readVarInt()), input.readVarLong(), input.readInt());
    return batch;
  }

  /** Describes this batch, which has been spilled to one of {@code files}. */
  void writeEntry(ByteOutput output, List<DiskFile> files) {
    output.writeSignedVarLong(writerId);
    output.writeVarLong(sequence);
    summary.write(output);
    output.writeVarLong(length);
    output.writeVarLong(files.indexOf(getLocation().file));
    output.writeVarLong(getLocation().offset);
    output.writeInt(getLocation().checksum);
  }

  static long countRows(List<StagedBatch> batches) {
    return batches.stream().mapToLong(batch -> batch.summary.rowCount()).sum();
  }

  static long countBytes(List<StagedBatch> batches) {
    return batches.stream().mapToLong(batch -> batch.length).sum();
  }

  /** Returns null once the batch has a {@link #getLocation location}. */
  byte @Nullable [] getBytes() {
    return bytes;
  }

  Location getLocation() {
    return requireNonNull(location);
  }

  void moveTo(DiskFile file, long offset) {
    location = new Location(file, offset, Checksums.compute(requireNonNull(bytes), 0, length));
    bytes = null;
  }
}
