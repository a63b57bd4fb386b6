package dev.trivet.storage.scan;

import dev.trivet.io.Futures;
import dev.trivet.storage.format.Rowset;
import dev.trivet.storage.format.RowsetIndex;
import dev.trivet.storage.replica.ReplicaReader;
import dev.trivet.storage.replica.ReplicaReader.RemoteRowset;
import dev.trivet.storage.replica.RowsetLocation;
import dev.trivet.storage.replica.RowsetStore;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rowsets that a scan must read: first the local ones, in file order so that small ones share a
 * disk request, then those that the worker lacks.
 */
final class ScanRowsets {
  private static final int MAX_PENDING_INDEX_COUNT = 16;

  /** A rowset to scan; {@code local} is null if the worker lacks it. */
  record ScanRowset(
      StoredLoad load, RowsetLocation location, RowsetIndex index, @Nullable Rowset local) {
    long getRowsetKey(TableVersion table) {
      return Deletions.getRowsetKey(location.bucket(), table.getReplicaMap(load).getBucketCount());
    }
  }

  private final ScanRequest request;
  private final ReplicaReader replicas;
  private final Deque<ScanRowset> localRowsets = new ArrayDeque<>();
  private final Map<Long, StoredLoad> remoteLoads = new HashMap<>();
  private final Deque<RowsetLocation> missingRowsets = new ArrayDeque<>();
  private final Deque<CompletableFuture<RemoteRowset>> pendingIndexes = new ArrayDeque<>();

  ScanRowsets(ScanRequest request, RowsetStore store, ReplicaReader replicas) {
    this.request = request;
    this.replicas = replicas;
    int[] buckets = Arrays.stream(request.buckets()).sorted().toArray();
    String owner = "table \"" + request.table().tableName() + "\"";
    for (StoredLoad load : request.table().loads()) {
      for (int bucket : request.table().findStoredBuckets(load, buckets)) {
        var location =
            new RowsetLocation(
                owner, load.loadId(), bucket, request.table().getReplicas(load, bucket));
        addRowset(load, location, store.findRowset(load.loadId(), bucket));
      }
    }
    requestIndexes();
  }

  boolean hasNext() {
    return !localRowsets.isEmpty() || !pendingIndexes.isEmpty();
  }

  /** Returns whether {@link #takeNext} would return at once. */
  boolean isNextReady() {
    return !localRowsets.isEmpty()
        || pendingIndexes.element().state() == CompletableFuture.State.SUCCESS;
  }

  ScanRowset takeNext() {
    if (!localRowsets.isEmpty()) {
      return localRowsets.remove();
    }
    RemoteRowset remote = Futures.await(pendingIndexes.remove());
    requestIndexes();
    StoredLoad load = Objects.requireNonNull(remoteLoads.get(remote.location().loadId()));
    return new ScanRowset(load, remote.location(), remote.index(), null);
  }

  private void addRowset(StoredLoad load, RowsetLocation location, @Nullable Rowset local) {
    if (local == null) {
      missingRowsets.add(location);
      remoteLoads.put(load.loadId(), load);
    } else {
      localRowsets.add(new ScanRowset(load, location, local.index(), local));
    }
  }

  private void requestIndexes() {
    while (!missingRowsets.isEmpty() && pendingIndexes.size() < MAX_PENDING_INDEX_COUNT) {
      RowsetLocation location = missingRowsets.remove();
      pendingIndexes.add(
          Futures.supplyAsync(() -> replicas.readIndex(location, request.account())));
    }
  }
}
