package dev.trivet.node;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.storage.table.BucketSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The messages of a worker's {@link DiskGuard}. */
public final class DiskMessages {
  private DiskMessages() {}

  /** Asks a coordinator what the current catalog has about a worker's disks. */
  @MessageId("disk.get_known_disks")
  public record GetKnownDisks(String nodeId, boolean includesSections)
      implements Request<KnownDisks> {}

  /**
   * The reply to {@link GetKnownDisks}.
   *
   * @param isInitialized whether the catalog has a placement, and so accepts {@link PutDiskRecords}
   * @param isNewWorker whether the worker is no member and holds no replica
   * @param assignedSections by load id, the buckets that it must have; empty unless requested
   */
  public record KnownDisks(
      List<DiskRecord> records,
      boolean isInitialized,
      boolean isNewWorker,
      Map<Long, BucketSet> assignedSections) {
    /** Omits confirmations after {@code nowMillis}, which would disable {@code trivet format}. */
    KnownDisks omitFutureConfirmations(long nowMillis) {
      return withRecords(
          records.stream()
              .map(
                  record ->
                      record.confirmedMillis() > nowMillis ? record.withConfirmation(0) : record)
              .toList());
    }

    KnownDisks withRecords(List<DiskRecord> newRecords) {
      return new KnownDisks(newRecords, isInitialized, isNewWorker, assignedSections);
    }

    Optional<DiskRecord> findRecord(String directory) {
      return records.stream().filter(record -> record.directory().equals(directory)).findAny();
    }
  }

  /** Asks a coordinator for the mount points that it recorded under release 4b242d6e. */
  @MessageId("disk.get_legacy_mounts")
  public record GetLegacyMounts(String nodeId) implements Request<LegacyMounts> {}

  /** By the real path of a data directory, the mount points at or above it, outermost first. */
  public record LegacyMounts(Map<String, List<String>> mountsByDirectory) {}

  /** Has a coordinator commit {@code records} in place of those of worker {@code nodeId}. */
  @MessageId("disk.put_disk_records")
  public record PutDiskRecords(String nodeId, List<DiskRecord> records) implements Request<Void> {}

  /** Tells a worker that all members have answered, and that none confirms one of its sections. */
  @MessageId("disk.require_declaration")
  public record RequireDeclaration() implements Request<Void> {}

  /** Asks a worker for the result of its last check. */
  @MessageId("disk.get_disk_status")
  public record GetDiskStatus() implements Request<DiskStatus> {}

  /**
   * The reply to {@link GetDiskStatus}.
   *
   * @param isDataDeclared whether each directory that has data files has a disk id
   * @param refusals the cause and the remedy for each refused directory
   */
  public record DiskStatus(boolean hasUsableDisk, boolean isDataDeclared, List<String> refusals) {}
}
