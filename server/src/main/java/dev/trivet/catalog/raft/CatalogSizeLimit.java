package dev.trivet.catalog.raft;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps entries out of the log that would take the catalog past its limit. The leader decides
 * before it appends, so no replay depends on the limit or on how a release estimates sizes.
 */
public final class CatalogSizeLimit {
  /** The limit of an entry that is exempt. */
  static final long UNLIMITED = 0;

  /** Sessions take half of the heap, and the result cache and the query history a tenth. */
  public static final long DEFAULT_BYTES = Runtime.getRuntime().maxMemory() * 3 / 10;

  /** Far more than the heap that a byte of an entry typically adds. */
  private static final long PRESUMED_GROWTH_FACTOR = 64;

  private final Supplier<CatalogImage> getImage;

  /** The growth from the entries that are admitted and may not be applied yet. */
  private long reservedBytes;

  CatalogSizeLimit(Supplier<CatalogImage> getImage) {
    this.getImage = getImage;
  }

  /**
   * Returns whether {@code changes} must work in a full catalog: they remove something, although
   * its history may grow, they undo a drop before the retention ends, or they keep the cluster and
   * its audit log running.
   */
  static boolean isExempt(List<? extends Change> changes, CatalogState state) {
    Set<Long> undroppedIds = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.UndropTable undrop) {
        undroppedIds.add(undrop.tableId());
      } else if (!isExempt(change, state) && !restoresPublicGrants(change, undroppedIds)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the reserved bytes, which the caller must release once the entry has an outcome. */
  long reserveGrowth(byte[] entry, long limitBytes) {
    if (limitBytes == UNLIMITED) {
      return 0;
    }
    CatalogImage image = getImage.get();
    long presumedBytes = PRESUMED_GROWTH_FACTOR * entry.length;
    // Far below the limit, the leader saves applying the entry twice.
    if (image.partsByLoadId().isEmpty() && tryReserveBytes(presumedBytes, limitBytes / 2)) {
      return presumedBytes;
    }
    CatalogImage.Transition trial =
        image.applyEntry(StoredFormat.decode(entry, CatalogEntry.class));
    long sizeBytes = image.state().estimateHeapBytes();
    long growthBytes = Math.max(0, trial.image().state().estimateHeapBytes() - sizeBytes);
    if (growthBytes > 0 && !tryReserveBytes(growthBytes, limitBytes)) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          ("the catalog is full: it has %d bytes, this commit adds %d, and the limit is %d; restart"
                  + " the coordinators with a larger -Xmx in TRIVET_COORDINATOR_OPTIONS, or drop"
                  + " objects and release them with trivet.release_retained_data, which frees none"
                  + " of the %d bytes of load labels")
              .formatted(sizeBytes, growthBytes, limitBytes, image.state().estimateLabelBytes()));
    }
    return growthBytes;
  }

  synchronized void releaseBytes(long bytes) {
    reservedBytes -= bytes;
  }

  private synchronized boolean tryReserveBytes(long bytes, long limitBytes) {
    boolean fits = getImage.get().state().estimateHeapBytes() + reservedBytes + bytes <= limitBytes;
    reservedBytes += fits ? bytes : 0;
    return fits;
  }

  private static boolean isExempt(Change change, CatalogState state) {
    return switch (change) {
      case Change.DropTable _,
          Change.DropView _,
          Change.DropColumn _,
          Change.DropUser _,
          Change.TruncateTable _,
          Change.DeleteRows _,
          Change.WithdrawLabel _,
          Change.ReleaseHistory _,
          Change.MarkFutureCommits _,
          Change.Require _,
          Change.RequireEpoch _,
          Change.RequireRunning _,
          Change.BeginLoad _,
          Change.AbortLoads _,
          Change.CompactLoads _,
          Change.MoveReplicas _,
          Change.Initialize _ ->
          true;
      case Change.EditObjects edit -> edit.edits().stream().allMatch(CatalogSizeLimit::isExempt);
      // The history's next table. An entry with a refresh's internal table has other changes too.
      case Change.CreateTable create -> create.properties().equals(ObjectProperties.INTERNAL);
      case Change.CommitLoads commit ->
          state
              .findRelation(commit.records().getFirst().tableId())
              .filter(CatalogObject::isInternal)
              .isPresent();
      // It may adapt a view to a dropped column.
      case Change.CreateView create -> hasSameText(create.view(), state);
      case Change.SetMaterializedQuery set -> hasSameText(set.query(), state);
      // One that adds nothing, such as a change of the placement, passes the check.
      default -> false;
    };
  }

  /** UNDROP TABLE restores the grants to PUBLIC with a change of its own. */
  private static boolean restoresPublicGrants(Change change, Set<Long> undroppedIds) {
    return change instanceof Change.EditObjects(List<ObjectEdit> edits)
        && edits.stream()
            .allMatch(
                edit ->
                    edit instanceof ObjectEdit.EditAcl acl
                        && undroppedIds.contains(acl.objectId())
                        && acl.edit().grants().stream()
                            .allMatch(grant -> grant.granteeId() == ObjectIds.PUBLIC_ROLE));
  }

  private static boolean hasSameText(View view, CatalogState state) {
    return state
        .findRelation(view.id())
        .flatMap(StoredRelation::findQuery)
        .filter(stored -> stored.sql().equals(view.sql()))
        .isPresent();
  }

  private static boolean isExempt(ObjectEdit edit) {
    return switch (edit) {
      case ObjectEdit.CountRevocation _,
          ObjectEdit.DropSchema _,
          ObjectEdit.DropTemporarySchemas _,
          ObjectEdit.SetSystemSetting _,
          ObjectEdit.SetOwner _,
          ObjectEdit.SetQueryText _,
          ObjectEdit.RevokeAll _,
          ObjectEdit.RevokeRole _ ->
          true;
      case ObjectEdit.EditAcl acl -> acl.edit().revoke();
      default -> false;
    };
  }
}
