package dev.trivet.benchmark.generator;

import java.util.List;
import java.util.stream.IntStream;

/** The ids from {@code start} to before {@code end}. */
public record IdRange(long start, long end) {
  public long getSize() {
    return end - start;
  }

  /** Returns one of {@code sliceCount} consecutive ranges of nearly equal size. */
  public IdRange getSlice(int index, int sliceCount) {
    return new IdRange(getBoundary(index, sliceCount), getBoundary(index + 1, sliceCount));
  }

  public List<IdRange> splitEvenly(int sliceCount) {
    return IntStream.range(0, sliceCount).mapToObj(index -> getSlice(index, sliceCount)).toList();
  }

  private long getBoundary(int index, int sliceCount) {
    return start + Math.multiplyExact(getSize(), index) / sliceCount;
  }
}
