package dev.trivet.storage.scan;

import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.plan.SplitOrigin;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.repair.SectionReader;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sections that a scan must read: first the local ones, in file order so that small ones share
 * a disk request, then those that the worker lacks.
 */
final class ScanSections {
  private static final int MAX_PENDING_INDEX_COUNT = 16;

  /**
   * A section to scan.
   *
   * @param local null if another worker supplies the section
   * @param remoteFraction the part of a local section's reads that its other replica serves
   */
  record ScanSection(
      StoredLoad load,
      SectionLocation location,
      SectionIndex index,
      @Nullable Section local,
      double remoteFraction) {
    long getSectionKey(TableVersion table) {
      return Deletions.getSectionKey(location.bucket(), table.getReplicaMap(load).getBucketCount());
    }
  }

  private final ScanRequest request;
  private final SectionReader replicas;
  private final Deque<ScanSection> localSections = new ArrayDeque<>();
  private final Map<Integer, List<Integer>> splitIndexesByBucket = new HashMap<>();
  private final Map<Long, StoredLoad> remoteLoads = new HashMap<>();
  private final Deque<SectionLocation> missingSections = new ArrayDeque<>();
  private final Deque<CompletableFuture<RemoteSection>> pendingIndexes = new ArrayDeque<>();

  /** By load id, the rows of all earlier loads, which are equal on every worker of a query. */
  private final Map<Long, Long> loadPositions = new HashMap<>();

  private long tableRowCount;

  ScanSections(ScanRequest request, SectionStore store, SectionReader replicas) {
    this.request = request;
    this.replicas = replicas;
    for (int index = 0; index < request.splits().size(); index++) {
      for (int bucket : request.splits().get(index).buckets()) {
        splitIndexesByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(index);
      }
    }
    for (StoredLoad load : request.table().loads()) {
      loadPositions.put(load.loadId(), tableRowCount);
      tableRowCount += load.rowCount();
    }
    if (request.access().claims() == null) {
      addSections(request.listBuckets(), store);
    } else {
      // Splits are claimed in their order, so that the last ones stay free for other workers.
      BitSet addedBuckets = new BitSet();
      for (TableSplit split : request.splits()) {
        int[] buckets =
            Arrays.stream(split.buckets())
                .filter(bucket -> !addedBuckets.get(bucket))
                .sorted()
                .toArray();
        Arrays.stream(buckets).forEach(addedBuckets::set);
        if (buckets.length > 0) {
          addSections(buckets, store);
        }
      }
    }
    requestIndexes();
  }

  boolean hasNext() {
    return !localSections.isEmpty() || !pendingIndexes.isEmpty();
  }

  /** Returns whether {@link #takeNext} would return at once. */
  boolean isNextReady() {
    return !localSections.isEmpty()
        || pendingIndexes.element().state() == CompletableFuture.State.SUCCESS;
  }

  ScanSection takeNext() {
    if (!localSections.isEmpty()) {
      return localSections.remove();
    }
    RemoteSection remote = Futures.await(pendingIndexes.remove(), Wait.REPLY);
    requestIndexes();
    StoredLoad load = Objects.requireNonNull(remoteLoads.get(remote.location().loadId()));
    return new ScanSection(load, remote.location(), remote.index(), null, 0);
  }

  /** Returns the index of the split with row group {@code number} of {@code section}, or -1. */
  int findSplit(ScanSection section, int number, int rowGroupCount) {
    StoredLoad load = section.load();
    long position =
        Objects.requireNonNull(loadPositions.get(load.loadId()))
            + load.rowCount() * (2L * number + 1) / (2L * rowGroupCount);
    int bucket = getScanBucket(load, section.location());
    for (int index : Objects.requireNonNull(splitIndexesByBucket.get(bucket))) {
      if (request.splits().get(index).containsPosition(position, tableRowCount)) {
        return index;
      }
    }
    return -1;
  }

  private void addSections(int[] buckets, SectionStore store) {
    String owner = "table \"" + request.table().tableName() + "\"";
    for (StoredLoad load : request.table().loads()) {
      for (int bucket : request.table().findStoredBuckets(load, buckets)) {
        var location =
            new SectionLocation(
                owner, load.loadId(), bucket, request.table().getReplicas(load, bucket));
        addSection(
            load,
            location,
            replicas.hasLocalCopies() ? store.findSection(load.loadId(), bucket) : null);
      }
    }
  }

  /** A load may have a multiple of the scan's bucket count. */
  private int getScanBucket(StoredLoad load, SectionLocation location) {
    int childCount =
        request.table().getReplicaMap(load).getBucketCount() / request.table().bucketCount();
    return location.bucket() / childCount;
  }

  private void addSection(StoredLoad load, SectionLocation location, @Nullable Section local) {
    SplitOrigin origin = request.access().origin();
    boolean readsOrigin =
        origin != null && origin.isCached() && location.nodeIds().contains(origin.nodeId());
    SectionLocation source = location;
    if (origin != null) {
      source =
          readsOrigin ? location.preferNode(origin.nodeId()) : location.avoidNode(origin.nodeId());
    }
    if (local == null) {
      missingSections.add(source);
      remoteLoads.put(load.loadId(), load);
    } else if (readsOrigin) {
      localSections.add(new ScanSection(load, source, local.index(), null, 0));
    } else {
      localSections.add(
          new ScanSection(
              load, location, local.index(), local, findRemoteFraction(load, location)));
    }
  }

  /**
   * A share applies only if its worker has the one other copy. A substitute may be a worker that
   * the query avoids.
   */
  private double findRemoteFraction(StoredLoad load, SectionLocation location) {
    int bucket = getScanBucket(load, location);
    for (ReplicaShare share : request.replicaShares()) {
      if (share.bucket() == bucket
          && location.nodeIds().size() == 2
          && location.nodeIds().contains(share.nodeId())) {
        return share.fraction();
      }
    }
    return 0;
  }

  private void requestIndexes() {
    while (!missingSections.isEmpty() && pendingIndexes.size() < MAX_PENDING_INDEX_COUNT) {
      SectionLocation location = missingSections.remove();
      pendingIndexes.add(
          Futures.supplyAsync(() -> replicas.readIndex(location, request.account())));
    }
  }
}
