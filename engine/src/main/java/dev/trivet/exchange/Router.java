package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.plan.LaneLayout;
import dev.trivet.plan.Routing;
import java.util.Arrays;

/** Chooses the target lane of each row of one sender. */
final class Router {
  private final Routing.Hash routing;
  private final int[] keyIndexes;
  private final int localLane;
  private final KeyHasher hasher;
  private final int[] bucketLanes;
  private final long[] hotHashes;

  /** A one-word Bloom filter per group of hashes, which spares most rows the binary search. */
  private final long[] hotFilter = new long[64];

  private int[] hotRows = new int[0];
  private int hotRowCount;

  Router(ExchangeSpec spec, Routing.Hash routing, LaneLayout layout, int localLane) {
    this.routing = routing;
    this.localLane = localLane;
    keyIndexes = spec.keyIndexes();
    hasher =
        new KeyHasher(
            Arrays.stream(keyIndexes).mapToObj(index -> spec.fields().get(index).type()).toList(),
            keyIndexes);
    bucketLanes = getBucketLanes(routing, layout);
    hotHashes = routing.hotKeyHashes().stream().mapToLong(Long::longValue).sorted().toArray();
    for (long hash : hotHashes) {
      hotFilter[getFilterIndex(hash)] |= 1L << hash;
    }
  }

  /** Returns the number of lanes, from lane 0 on, that can receive rows. */
  static int getTargetCount(Routing routing, LaneLayout layout) {
    if (!(routing instanceof Routing.Hash hash)) {
      return 1;
    }
    boolean hasLocalRows = hash.nullKeysLocal() || !hash.hotKeyHashes().isEmpty();
    return hash.owners() == Routing.Owners.FIRST_LANES && !hasLocalRows
        ? Math.min(hash.laneCount(), layout.getLaneCount())
        : layout.getLaneCount();
  }

  /** Fills {@code targets}. A row with a hot key targets the sender's own lane. */
  void routeRows(Batch batch, int[] targets) {
    int rowCount = batch.rowCount();
    long[] hashes = hasher.hash(batch);
    lookUpLanes(hashes, bucketLanes, targets, rowCount);
    hotRowCount = 0;
    if (hotHashes.length > 0) {
      keepHotRows(hashes, targets, rowCount);
    }
    for (int i = 0; routing.nullKeysLocal() && i < keyIndexes.length; i++) {
      boolean[] nulls = batch.getColumn(keyIndexes[i]).nulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        targets[row] = nulls[row] ? localLane : targets[row];
      }
    }
  }

  /** Returns how many rows of the last batch must also go to every other lane. */
  int getReplicatedRowCount() {
    return routing.replicateHotKeys() ? hotRowCount : 0;
  }

  int[] getReplicatedRows() {
    return hotRows;
  }

  private static void lookUpLanes(long[] hashes, int[] lanes, int[] targets, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      targets[row] = lanes[KeyHasher.getBucket(hashes[row], lanes.length)];
    }
  }

  private void keepHotRows(long[] hashes, int[] targets, int rowCount) {
    if (hotRows.length < rowCount) {
      hotRows = new int[targets.length];
    }
    for (int row = 0; row < rowCount; row++) {
      long hash = hashes[row];
      if ((hotFilter[getFilterIndex(hash)] & (1L << hash)) != 0
          && Arrays.binarySearch(hotHashes, hash) >= 0) {
        targets[row] = localLane;
        hotRows[hotRowCount++] = row;
      }
    }
  }

  private int getFilterIndex(long hash) {
    return (int) (hash >>> 6) & (hotFilter.length - 1);
  }

  private static int[] getBucketLanes(Routing.Hash routing, LaneLayout layout) {
    return switch (routing.owners()) {
      case SCAN_LANES -> layout.scanLanes();
      case HASH_LANES -> layout.hashLanes();
      case FIRST_LANES -> {
        int laneCount = Math.min(routing.laneCount(), layout.getLaneCount());
        int[] lanes = new int[layout.hashLanes().length];
        Arrays.setAll(lanes, bucket -> bucket % laneCount);
        yield lanes;
      }
    };
  }
}
