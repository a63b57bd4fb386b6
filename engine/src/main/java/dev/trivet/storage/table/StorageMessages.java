package dev.trivet.storage.table;

import dev.trivet.columnar.Domain;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests by which coordinators manage a worker's sections, and their replies. */
public final class StorageMessages {
  private StorageMessages() {}

  /**
   * Sorts, encodes and syncs the staged rows of a load. Fails unless the worker staged exactly
   * {@code rowCounts[i]} rows for {@code buckets[i]}, and each row's key belongs in its bucket.
   * Idempotent.
   *
   * @param replicaIds for each bucket, the worker that encodes it and then those that may copy it
   *     from there; empty if this worker encodes all buckets
   */
  @MessageId("storage.seal_load")
  public record SealLoad(
      long loadId,
      TableLayout layout,
      int bucketCount,
      int[] buckets,
      long[] rowCounts,
      List<List<String>> replicaIds)
      implements Request<SealedSections> {
    public SealLoad(
        long loadId, TableLayout layout, int bucketCount, int[] buckets, long[] rowCounts) {
      this(loadId, layout, bucketCount, buckets, rowCounts, List.of());
    }
  }

  /**
   * Writes the rows that the loads of {@code source} have in {@code buckets} as the new load {@code
   * loadId}, and syncs it. The source loads stay. The reply leaves out buckets without rows.
   *
   * @param layout the columns of {@code source}, and possibly the stored {@link HiddenColumn}s
   * @param bucketCount that of the new load; a multiple of each source's
   * @param bytesPerSecond the highest rate at which the worker reads the sources
   */
  @MessageId("storage.compact_loads")
  public record CompactLoads(
      long loadId,
      TableLayout layout,
      TableVersion source,
      int[] buckets,
      int bucketCount,
      double bytesPerSecond)
      implements Request<SealedSections> {}

  /**
   * Copies, verifies and syncs those of {@code sections} that the worker lacks or knows to be
   * corrupt. Idempotent. The reply covers all of {@code sections}.
   */
  @MessageId("storage.copy_sections")
  public record CopySections(long loadId, List<SectionSource> sections)
      implements Request<SealedSections> {}

  /** The nodes from which a bucket's section may be read, in order of preference. */
  public record SectionSource(int bucket, List<String> nodeIds) {}

  /**
   * Sections that are durable on the replying worker.
   *
   * @param domains for each column, over all {@code sections}; empty in the reply to a copy
   */
  public record SealedSections(List<SectionSummary> sections, List<ObservedDomain> domains) {}

  /**
   * One stored section.
   *
   * @param checksum covers all its bytes; equal on all replicas
   * @param columnBytes the stored size of each column
   * @param referenceIndexes the column to which each one refers in the first row group, or -1
   */
  public record SectionSummary(
      int bucket, long rowCount, int checksum, long[] columnBytes, int[] referenceIndexes) {}

  /**
   * Discards the staged rows and all sections of loads that were aborted, dropped or compacted, and
   * refuses later rows for them. Idempotent.
   */
  @MessageId("storage.delete_loads")
  public record DeleteLoads(long roundId, List<Long> loadIds) implements Request<Void> {}

  /** Discards the unsealed rows of loads that committed without this worker. Sections stay. */
  @MessageId("storage.discard_staged_rows")
  public record DiscardStagedRows(List<Long> loadIds) implements Request<Void> {}

  /**
   * Deletes a live load's sections in buckets that moved away.
   *
   * @param releasesRetainedFiles whether every section of the load has two confirmed copies, so
   *     that the files of {@link LoadInventory#hasRetainedFiles} are no longer needed
   */
  @MessageId("storage.delete_sections")
  public record DeleteSections(
      long roundId, long loadId, BucketSet buckets, boolean releasesRetainedFiles)
      implements Request<Void> {}

  /** Has the {@code FileRewriter} check the files of live loads in the background. */
  @MessageId("storage.check_files")
  public record CheckFiles(long roundId, List<Long> loadIds) implements Request<Void> {}

  /** Durably adds committed entries to the worker's {@code HistoryFile}. */
  @MessageId("storage.record_history")
  public record RecordHistory(CatalogHistory history) implements Request<Void> {}

  @MessageId("storage.get_history")
  public record GetHistory() implements Request<CatalogHistory> {}

  /** Advances the {@code RemovalVersionFile}. Fails if that is below {@code requiredVersion}. */
  @MessageId("storage.record_removal")
  public record RecordRemoval(long requiredVersion, long version) implements Request<Void> {}

  /** Replaces the missing loads in the {@code RemovalVersionFile}. */
  @MessageId("storage.record_missing_loads")
  public record RecordMissingLoads(Set<Long> loadIds) implements Request<Void> {}

  /**
   * Deletes loads of other histories, and has the worker forget all entries but {@code history}.
   */
  @MessageId("storage.release_foreign_files")
  public record ReleaseForeignFiles(List<Long> loadIds, CatalogHistory history)
      implements Request<Void> {}

  /** Describes some loads whose ids predate {@link CatalogHistory}, without disk I/O. */
  @MessageId("storage.list_legacy_loads")
  public record ListLegacyLoads(long firstLoadId) implements Request<LegacyPage> {}

  /**
   * The loads from the requested id up to {@code endLoadId}, which is excluded. The last page ends
   * at {@link CatalogHistory#MIN_ID_OFFSET}.
   */
  public record LegacyPage(long clusterId, long endLoadId, LegacyInventory inventory) {}

  /**
   * Both maps are by load id.
   *
   * @param ownChecksums by bucket, of sections that the worker has stored as an admitted member
   */
  public record LegacyInventory(
      Map<Long, LegacyLoad> loads, Map<Long, Map<Integer, Integer>> ownChecksums) {}

  /** The sections of a load, and the range of each stored column whose page bounds show one. */
  public record LegacyLoad(List<SectionSummary> sections, Map<Integer, Domain> ranges) {}

  /**
   * Durably hides the other loads of {@link ListLegacyLoads} from inventories, so that none is
   * deleted.
   *
   * @param keepsLiveLoads whether those are hidden too, in place of their later deletion
   */
  @MessageId("storage.preserve_legacy_loads")
  public record PreserveLegacyLoads(Set<Long> liveLoadIds, boolean keepsLiveLoads)
      implements Request<Void> {}

  /** Lists what the worker stores, without disk I/O. */
  @MessageId("storage.list_inventory")
  public record ListInventory() implements Request<Inventory> {}

  /** Lists the intact sections of {@code loadIds}, without disk I/O. */
  @MessageId("storage.list_intact_sections")
  public record ListIntactSections(Set<Long> loadIds) implements Request<IntactSections> {}

  /** Has {@link LoadInventory#buckets} for each requested load. */
  public record IntactSections(Map<Long, BucketSet> bucketsByLoad) {
    public boolean containsSection(long loadId, int bucket) {
      BucketSet buckets = bucketsByLoad.get(loadId);
      return buckets != null && buckets.contains(bucket);
    }
  }

  /** Like {@link ListInventory}, after the {@code RoundFence} has ended all other rounds. */
  @MessageId("storage.begin_round")
  public record BeginRound(long roundId) implements Request<Inventory> {}

  /**
   * Lists a load's sections after a test read of their files on each disk.
   *
   * @param roundId if not null, the request fails unless this is still the worker's round
   */
  @MessageId("storage.confirm_load")
  public record ConfirmLoad(@Nullable Long roundId, long loadId)
      implements Request<LoadInventory> {}

  /**
   * A worker's sections.
   *
   * @param stagedLoadIds the loads with rows that are not sealed yet
   * @param history the catalog entries that the worker knows of
   * @param freeBytes what it can certainly write
   * @param space the evidence of a shortage, which {@code freeBytes} is not
   * @param missingLoadIds those of the last {@link RecordMissingLoads}
   */
  public record Inventory(
      List<LoadInventory> loads,
      List<Long> stagedLoadIds,
      CatalogHistory history,
      long freeBytes,
      TableSpace space,
      long removalVersion,
      Set<Long> missingLoadIds) {
    /** Describes a worker that has recorded no removal, and reports no shortage. */
    public Inventory(
        List<LoadInventory> loads,
        List<Long> stagedLoadIds,
        CatalogHistory history,
        long freeBytes) {
      this(loads, stagedLoadIds, history, freeBytes, TableSpace.UNKNOWN, 0, Set.of());
    }
  }

  /**
   * What a worker stores of one load.
   *
   * @param buckets those with an intact section; possibly none
   * @param suspectBuckets those whose section has failed a read. Repair replaces it like a missing
   *     one, and may use its other blocks.
   * @param hasRetainedFiles whether a file is kept only because it may hold sections that the
   *     worker cannot list
   * @param isFromFormat1 whether the load must be rewritten to be sorted as a whole
   * @param storedBytes the size of all these sections
   */
  public record LoadInventory(
      long loadId,
      BucketSet buckets,
      BucketSet suspectBuckets,
      boolean hasRetainedFiles,
      boolean isFromFormat1,
      long storedBytes,
      List<FileInventory> files) {}
}
