package dev.trivet.execution.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One worker's copy of one hash partition, as its owner or its mirror. Folded rows cannot be
 * retracted, so those of uncommitted epochs stay apart.
 *
 * @param <B> a block of rows
 */
public final class EpochLedger<B> {
  /**
   * What an owner sends to its mirror for one epoch.
   *
   * @param base all rows committed before; null if the mirror has them
   */
  public record Delta<B>(int epoch, @Nullable List<B> base, Map<Long, B> blocksById) {}

  private final NavigableMap<Integer, Delta<B>> openDeltas = new TreeMap<>();
  private final List<B> committedBlocks = new ArrayList<>();
  private int firstOpenEpoch;

  /** Ignores a block that has arrived before, or whose epoch is committed or dropped. */
  public void addBlock(int epoch, long blockId, B block) {
    if (epoch >= firstOpenEpoch) {
      getDelta(epoch).blocksById.putIfAbsent(blockId, block);
    }
  }

  public int getBlockCount(int epoch) {
    return getDelta(epoch).blocksById.size();
  }

  public Delta<B> copyDelta(int epoch, boolean includesBase) {
    return new Delta<>(
        epoch,
        includesBase ? List.copyOf(committedBlocks) : null,
        new HashMap<>(getDelta(epoch).blocksById));
  }

  /** Stores the owner's {@code delta} on its mirror. */
  public void addDelta(Delta<B> delta) {
    if (delta.epoch >= firstOpenEpoch) {
      openDeltas.put(delta.epoch, delta);
    }
  }

  /** Folds the {@code committedEpochs} before {@code endEpoch}, and drops the others. */
  public void resolveEpochs(BitSet committedEpochs, int endEpoch) {
    Map<Integer, Delta<B>> resolved = openDeltas.headMap(endEpoch, false);
    for (Delta<B> delta : resolved.values()) {
      if (committedEpochs.get(delta.epoch)) {
        if (delta.base != null) {
          committedBlocks.clear();
          committedBlocks.addAll(delta.base);
        }
        committedBlocks.addAll(delta.blocksById.values());
      }
    }
    resolved.clear();
    firstOpenEpoch = Math.max(firstOpenEpoch, endEpoch);
  }

  public List<B> getCommittedBlocks() {
    return List.copyOf(committedBlocks);
  }

  private Delta<B> getDelta(int epoch) {
    return openDeltas.computeIfAbsent(epoch, _ -> new Delta<>(epoch, null, new HashMap<>()));
  }
}
