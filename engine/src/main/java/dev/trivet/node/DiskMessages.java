package dev.trivet.node;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The messages of a worker's {@link DiskGuard}. */
public final class DiskMessages {
  private DiskMessages() {}

  /**
   * Asks a coordinator what the current catalog has about a worker's disks.
   *
   * @param loads the worker's inventory, or null if it does not need {@code hasAllSections}
   */
  @MessageId("disk.get_known_disks")
  public record GetKnownDisks(String nodeId, @Nullable List<LoadInventory> loads)
      implements Request<KnownDisks> {}

  /**
   * The reply to {@link GetKnownDisks}.
   *
   * @param isInitialized whether the catalog has a placement, and so accepts {@link PutDiskRecords}
   * @param isNewWorker whether the worker is no member and holds no replica
   * @param hasAllSections whether its inventory has every section that the catalog assigns to it
   */
  public record KnownDisks(
      List<DiskRecord> records,
      boolean isInitialized,
      boolean isNewWorker,
      boolean hasAllSections) {
    Optional<DiskRecord> findRecord(String directory) {
      return records.stream().filter(record -> record.directory().equals(directory)).findAny();
    }
  }

  /** Has a coordinator commit {@code records} in place of those of worker {@code nodeId}. */
  @MessageId("disk.put_disk_records")
  public record PutDiskRecords(String nodeId, List<DiskRecord> records) implements Request<Void> {}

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
