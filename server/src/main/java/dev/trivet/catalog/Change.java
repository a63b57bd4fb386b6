package dev.trivet.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.node.DiskRecord;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One step of a catalog entry. An entry's changes apply together or not at all. The record names
 * and components are the format of the Raft log.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Change {
  /** Gives a new catalog its placement and first user. Does nothing to an initialized one. */
  record Initialize(Placement placement, User admin) implements Change {}

  /** Starts the next placement epoch, in which exactly {@code nodeIds} are replaced. */
  record ReplaceNodes(List<String> nodeIds) implements Change {}

  /** Changes the workers or the bucket count. Rejects the entry unless it is the next epoch. */
  record SetPlacement(Placement placement) implements Change {}

  /** Records that exactly {@code nodeIds} know of entries that this catalog lacks. */
  record SetForeignNodes(List<String> nodeIds, boolean lacksSingleRecord) implements Change {}

  /** Records that the workers {@code nodeIds}, if any, have stored the removal {@code version}. */
  record ConfirmRemoval(long version, List<String> nodeIds) implements Change {}

  /** Replaces the records of the disks of worker {@code nodeId}. */
  record RecordDisks(String nodeId, List<DiskRecord> disks) implements Change {}

  /** Marks in the history that fewer than two workers have recorded an earlier entry. */
  record MarkSingleRecord() implements Change {}

  /** Marks in the history that this entry retires a worker while the catalog may be old. */
  record MarkUncomparedRetirement() implements Change {}

  /** Rejects the entry unless the placement is at {@code epoch}. */
  record RequireEpoch(long epoch) implements Change {}

  /** Rejects the entry if the load has been aborted, after which its files may be deleted. */
  record RequireRunning(long loadId) implements Change {}

  /** Rejects the entry unless each precondition holds in the state before the entry. */
  record Require(List<Precondition> preconditions) implements Change {}

  record CreateTable(long tableId, String name, TableLayout layout, ObjectProperties properties)
      implements Change {
    public CreateTable {
      properties = Objects.requireNonNullElse(properties, ObjectProperties.LEGACY);
    }

    /** Creates the change as the formats before 6 stored it. */
    public CreateTable(long tableId, String name, TableLayout layout) {
      this(tableId, name, layout, ObjectProperties.LEGACY);
    }
  }

  record DropTable(long tableId, boolean cascade) implements Change {}

  /**
   * Restores a dropped table. {@code ownerId} applies if its owner was dropped too.
   *
   * @param withdrawnLabelCount rejects the entry unless the table has that many withdrawn labels,
   *     whose rows the entry must delete
   */
  record UndropTable(long tableId, long schemaId, long ownerId, int withdrawnLabelCount)
      implements Change {}

  /** Records that a dropped table may be restored only without the rows of {@code labelId}. */
  record WithdrawLabel(long tableId, long labelId) implements Change {}

  /** Gives up the times before {@code untilMicros}, and later ones of some tables. */
  record ReleaseHistory(long untilMicros, Map<Long, Long> untilMicrosByTable) implements Change {}

  /** Records that the commit times from {@code clockMicros} on were ahead of the clocks. */
  record MarkFutureCommits(long clockMicros) implements Change {}

  record TruncateTable(long tableId) implements Change {}

  record CreateView(View view, boolean replace) implements Change {}

  /** {@code name} is a key of {@link RelationKeys}. */
  record DropView(String name, boolean cascade) implements Change {}

  /** Makes the table with the id of {@code query} a materialized view, or adapts its query. */
  record SetMaterializedQuery(View query) implements Change {}

  /**
   * Removes the rows of a materialized view; its later loads in the entry are the new ones. If a
   * concurrent refresh supersedes {@code refresh}, this keeps the rows and aborts those loads.
   */
  record RefreshView(long tableId, long previousRefreshId, Materialization.Refresh refresh)
      implements Change {}

  record PutUser(User user, boolean replace) implements Change {}

  record DropUser(String name) implements Change {}

  record EditObjects(List<ObjectEdit> edits) implements Change {}

  /** Registers a running load. Its id is the entry's, not that of {@code load}. */
  record BeginLoad(LoadRecord load) implements Change {}

  /** Aborts those of the loads that still run. */
  record AbortLoads(List<Long> loadIds) implements Change {}

  /** Commits labels of a backup. One that the same load has committed here gains its tables. */
  record RestoreLabels(Map<String, CatalogState.LabelCommit> labels) implements Change {}

  /** Follows the loads that restore a table. See {@link Table#origin}. */
  record SetTableOrigin(long tableId, TableWatermark origin) implements Change {}

  /** Stands for a load that was not written because an earlier entry has committed its label. */
  record SkipLoad(String label) implements Change {}

  /**
   * Stores the checksum of {@code rows} with their label, or rejects the entry if the label has
   * another. Also rejects it unless {@code isSkipped} says whether the label is already committed.
   */
  record VerifyLabel(LabeledRows rows, boolean isSkipped) implements Change {}

  /**
   * Makes loads of one table and label visible, or aborts them if an earlier entry has committed
   * the label.
   *
   * @param records one for each of {@code loads}
   * @param replicaMaps the maps that {@code loads} refer to
   * @param statistics merged over {@code loads}
   */
  record CommitLoads(
      List<LoadRecord> records,
      List<StoredLoad> loads,
      List<ReplicaMap> replicaMaps,
      TableStatistics statistics)
      implements Change {}

  /** Records that a load's replicas have moved, unless its map is no longer {@code oldMapId}. */
  record MoveReplicas(long tableId, long loadId, long oldMapId, ReplicaMap replicas)
      implements Change {}

  /**
   * Replaces loads by one that has their live rows, or deletion loads by their merge.
   *
   * @param unaffectedLoadIds running deletion loads that are known to mark no row of the sources
   */
  record CompactLoads(
      long tableId,
      List<Long> sourceIds,
      StoredLoad load,
      ReplicaMap replicas,
      List<Long> unaffectedLoadIds)
      implements Change {
    public CompactLoads {
      // Entries of formats 1 to 4 have none.
      unaffectedLoadIds = Objects.requireNonNullElse(unaffectedLoadIds, List.of());
    }
  }

  /**
   * Deletes the rows that the deletion load {@code load} marks.
   *
   * @param rowCounts by the id of each load in which it marks rows, their count
   */
  record DeleteRows(long tableId, StoredLoad load, ReplicaMap replicas, Map<Long, Long> rowCounts)
      implements Change {}

  record RenameTable(long tableId, long schemaId, String newName) implements Change {
    public RenameTable {
      // Entries of formats 1 to 5 have none.
      schemaId = schemaId == ObjectIds.NONE ? ObjectIds.PUBLIC_SCHEMA : schemaId;
    }
  }

  record AddColumn(long tableId, TableLayout.ColumnLayout column) implements Change {}

  record DropColumn(long tableId, int columnIndex) implements Change {}

  record RenameColumn(long tableId, int columnIndex, String newName) implements Change {}

  /**
   * Replaces the constraints and the layout, whose columns keep their names. If a type or the
   * placement of rows changes, the table must be empty.
   *
   * @param keepsHistory false in format 6, where such a change released the table's history
   */
  record RedefineTable(
      long tableId, TableLayout layout, TableConstraints constraints, boolean keepsHistory)
      implements Change {
    public RedefineTable(long tableId, TableLayout layout, TableConstraints constraints) {
      this(tableId, layout, constraints, true);
    }
  }
}
