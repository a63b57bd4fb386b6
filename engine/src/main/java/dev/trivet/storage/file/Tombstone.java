package dev.trivet.storage.file;

import dev.trivet.io.IoAccount;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.format.RowGroupIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The durable mark of a deleted section within its file: a mask over the first bytes of {@code
 * range}, whose unmasked bytes have {@code checksum}. It needs no free space, leaves those bytes
 * recoverable, and random damage passes for it as rarely as for intact bytes.
 */
public record Tombstone(ByteRange range, int checksum) {
  private static final byte[] MASK = {'D', 'E', 'A', 'D'};

  /** The verified, unmasked {@code bytes} of the range, and whether the file has them masked. */
  public record State(byte[] bytes, boolean isSet) {
    /** Returns the bytes that {@link #getMaskedRange} has once the tombstone is set. */
    public byte[] getMaskedBytes() {
      return toggleMask(Arrays.copyOf(bytes, MASK.length));
    }
  }

  /** Format 1 has no checksum of an entry, so its tombstone is in the first block that has room. */
  static Optional<Tombstone> locateInBlocks(Section section) {
    RowGroupIndex rowGroup = section.index().readRowGroups().getFirst();
    for (int column = 0; column < rowGroup.getColumnCount(); column++) {
      ChunkIndex chunk = rowGroup.getChunk(column);
      for (int block = 0; block < chunk.blockChecksums().length; block++) {
        if (chunk.getBlockLength(block) >= MASK.length) {
          Slice slice = new Slice(rowGroup, column, new int[] {block});
          return Optional.of(
              new Tombstone(slice.getEnclosingRange(section), chunk.blockChecksums()[block]));
        }
      }
    }
    return Optional.empty();
  }

  public ByteRange getMaskedRange() {
    return new ByteRange(range.start(), range.start() + MASK.length);
  }

  /** Returns nothing if the range is unreadable or damaged. */
  Optional<State> readState(StripedFile file, IoAccount account) {
    return DiskSet.tryRead(() -> file.startRead(List.of(range), account).get())
        .flatMap(
            bytes -> {
              boolean isSet = !hasChecksum(bytes);
              return isSet && !hasChecksum(toggleMask(bytes))
                  ? Optional.empty()
                  : Optional.of(new State(bytes, isSet));
            });
  }

  private boolean hasChecksum(byte[] bytes) {
    return Checksums.compute(bytes, 0, range.getLength()) == checksum;
  }

  private static byte[] toggleMask(byte[] bytes) {
    for (int index = 0; index < MASK.length; index++) {
      bytes[index] ^= MASK[index];
    }
    return bytes;
  }
}
