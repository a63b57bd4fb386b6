package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.DirectoryIdentity;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The cluster and the committed catalog entries that a node's data directories know of. Each
 * directory has a copy. After a disk failure, the next update writes all of it again.
 */
public final class HistoryFile {
  public static final String FILE_NAME = "history";

  private final Map<Disk, DirectoryIdentity> identities = new ConcurrentHashMap<>();
  private final AtomicReference<CatalogHistory> history;
  private CatalogHistory writtenHistory = CatalogHistory.EMPTY;
  private volatile boolean isClusterConfirmed;

  /** Reads the copies on {@code disks}, and throws if they name different clusters. */
  public HistoryFile(List<Disk> disks) {
    CatalogHistory merged = CatalogHistory.EMPTY;
    for (Disk disk : disks) {
      identities.put(disk, new DirectoryIdentity(disk));
      CatalogHistory copy = readCopy(disk);
      merged = merged.merge(copy);
      if (copy.clusterId() != CatalogHistory.NO_ID && copy.clusterId() != merged.clusterId()) {
        throw new TrivetException(
            SqlState.CONFIG_FILE_ERROR,
            "data directory %s belongs to cluster %d, but an earlier one to cluster %d"
                .formatted(disk.getRoot(), copy.clusterId(), merged.clusterId()));
      }
    }
    history = new AtomicReference<>(merged);
    isClusterConfirmed = merged.clusterId() == CatalogHistory.NO_ID;
  }

  public CatalogHistory getHistory() {
    return Objects.requireNonNull(history.get());
  }

  /** Durably adds entries, or throws. It keeps those of any other history, as evidence. */
  public void addEntries(CatalogHistory entries) {
    history.accumulateAndGet(entries, CatalogHistory::merge);
    if (!writeCopies()) {
      throw new TrivetException(SqlState.IO_ERROR, "no disk has stored the catalog's history");
    }
  }

  public void replaceHistory(CatalogHistory replacement) {
    history.set(replacement);
    var _ = writeCopies();
  }

  /** Returns the cluster id by which coordinators admit this node. */
  public long getReportedClusterId() {
    long clusterId = getHistory().clusterId();
    return clusterId == CatalogHistory.NO_ID && !isClusterConfirmed
        ? CatalogHistory.UNKNOWN_CLUSTER_ID
        : clusterId;
  }

  public void requireConfirmation() {
    isClusterConfirmed = false;
  }

  /** Records that a coordinator has accepted the cluster id. */
  public void confirmCluster() {
    isClusterConfirmed = true;
  }

  public void checkClusterConfirmed() {
    if (!isClusterConfirmed) {
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          "no coordinator of cluster " + getHistory().clusterId() + " has admitted the node");
    }
  }

  private static CatalogHistory readCopy(Disk disk) {
    return RecordFiles.readRecord(disk, FILE_NAME, CatalogHistory.class)
        .orElse(CatalogHistory.EMPTY);
  }

  /** Makes each disk fail while another cluster's is mounted over its directory. */
  public void guardDisks() {
    identities.keySet().forEach(disk -> disk.addRootCheck(() -> checkOwnDisk(disk)));
  }

  private void checkOwnDisk(Disk disk) {
    if (!isOwnDisk(disk)) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "a disk of another cluster has been mounted at %s; restart the node"
              .formatted(disk.getRoot()));
    }
  }

  private List<Disk> listOwnDisks() {
    return identities.keySet().stream().filter(this::isOwnDisk).toList();
  }

  private boolean isOwnDisk(Disk disk) {
    if (Objects.requireNonNull(identities.get(disk)).hasChanged()) {
      DirectoryIdentity identity = new DirectoryIdentity(disk);
      long clusterId = readCopy(disk).clusterId();
      if (clusterId != CatalogHistory.NO_ID && clusterId != getHistory().clusterId()) {
        return false;
      }
      identities.put(disk, identity);
    }
    return true;
  }

  /** Concurrent updates share one write. Returns whether any copy is current. */
  private synchronized boolean writeCopies() {
    CatalogHistory current = getHistory();
    if (!current.equals(writtenHistory)
        && RecordFiles.tryWriteCopies(listOwnDisks(), FILE_NAME, current)) {
      writtenHistory = current;
    }
    return current.equals(writtenHistory);
  }
}
