package dev.trivet.storage.backup;

import dev.trivet.io.external.StoreLocation;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.UUID;

/** The requests by which a coordinator has workers write or read a backup. */
public final class BackupMessages {
  private BackupMessages() {}

  /**
   * The sections of one cluster in an object store. The load ids of old formats repeat in others.
   */
  public record SectionArchive(StoreLocation location, long clusterId) {
    String getObjectName(SectionLocation section) {
      return "data/%x/%s/%s".formatted(clusterId, section.loadId(), section.bucket());
    }
  }

  /** Names the requests of one attempt at a backup, or at a load of a restore. */
  public record TransferId(String coordinatorId, UUID attemptId) {}

  /** Ends the requests of {@code transferId}, also those that arrive later. */
  @MessageId("backup.cancel_transfer")
  public record CancelTransfer(TransferId transferId) implements Request<Void> {}

  /**
   * Copies those of {@code sections} of which the archive has no intact copy. Idempotent.
   *
   * @param markerName an object that exists while the backup runs. A worker that does not see it
   *     has another directory of the same name.
   */
  @MessageId("backup.write_sections")
  public record WriteSections(
      TransferId transferId,
      SectionArchive archive,
      String markerName,
      List<SectionLocation> sections)
      implements Request<CopyCounts> {}

  /** The sections that a backup has written, and those that an earlier one had. */
  public record CopyCounts(long copiedFileCount, long copiedBytes, long reusedBytes) {
    public static final CopyCounts NONE = new CopyCounts(0, 0, 0);

    public CopyCounts addCounts(CopyCounts other) {
      return new CopyCounts(
          copiedFileCount + other.copiedFileCount,
          copiedBytes + other.copiedBytes,
          reusedBytes + other.reusedBytes);
    }
  }

  /**
   * Writes the live rows that the archived {@code source} has in {@code buckets} to {@code target}.
   */
  @MessageId("backup.restore_rows")
  public record RestoreRows(
      TransferId transferId,
      SectionArchive archive,
      TableVersion source,
      List<Integer> buckets,
      LoadTarget target)
      implements Request<WriteSummary> {}
}
