package dev.trivet.storage.file;

import dev.trivet.storage.format.SectionIndex;

/**
 * The rows of one load in one bucket, as one worker stores them. Replicas have the same index and
 * the same chunks, but each places the chunks in its own file as its memory allows.
 *
 * @param chunkOffsets the position of each chunk in {@code file}, by column and then by row group
 */
public record Section(int bucket, SectionIndex index, StripedFile file, long[][] chunkOffsets) {
  public long getChunkOffset(int rowGroupNumber, int column) {
    return chunkOffsets[column][rowGroupNumber];
  }

  long getRetainedBytes() {
    return index.bytes().length + getOffsetBytes();
  }

  /** Returns about the bytes that the section takes in its file, with the backup of its index. */
  public long getFileBytes() {
    return index.getFileBytes() + getRetainedBytes();
  }

  private long getOffsetBytes() {
    return (long) chunkOffsets.length * chunkOffsets[0].length * Long.BYTES;
  }
}
