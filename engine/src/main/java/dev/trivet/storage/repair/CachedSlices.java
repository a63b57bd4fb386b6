package dev.trivet.storage.repair;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.ChunkBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The buffer cache, as the source of slices that other workers read. */
public interface CachedSlices {
  @Nullable ChunkBlocks findBlocks(long loadId, int bucket, Slice slice);

  /**
   * Returns the bytes of {@code slices} and a decoder's padding. {@code reader} supplies those that
   * are not cached, in the same form.
   */
  default byte[] copySlices(
      long loadId, int bucket, List<Slice> slices, Function<List<Slice>, byte[]> reader) {
    List<@Nullable ChunkBlocks> hits = new ArrayList<>();
    List<Slice> misses = new ArrayList<>();
    for (Slice slice : slices) {
      hits.add(findBlocks(loadId, bucket, slice));
      if (hits.getLast() == null) {
        misses.add(slice);
      }
    }
    byte[] readBytes = misses.isEmpty() ? new byte[0] : reader.apply(misses);
    if (misses.size() == slices.size()) {
      return readBytes;
    }
    byte[] data =
        new byte[slices.stream().mapToInt(Slice::getLength).sum() + ByteInput.PADDING_BYTES];
    for (int index = 0, offset = 0, readOffset = 0; index < slices.size(); index++) {
      ChunkBlocks hit = hits.get(index);
      for (int block : slices.get(index).blocks()) {
        int length = slices.get(index).getChunk().getBlockLength(block);
        if (hit == null) {
          System.arraycopy(readBytes, readOffset, data, offset, length);
          readOffset += length;
        } else {
          System.arraycopy(hit.data(), hit.starts()[block], data, offset, length);
        }
        offset += length;
      }
    }
    return data;
  }
}
