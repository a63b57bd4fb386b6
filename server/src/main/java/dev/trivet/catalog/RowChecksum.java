package dev.trivet.catalog;

import dev.trivet.columnar.MultisetHash;
import java.util.Map;
import java.util.Set;

/**
 * Identifies what a labeled load has done to one table.
 *
 * @param hashSum see {@link MultisetHash.Sums#rowHash}
 * @param sourceHash identifies the statements and inputs that computed the rows. Another evaluation
 *     may give other values, as with {@code now()} or a floating-point sum.
 * @param inputHash see {@link MultisetHash.Sums#inputHash}
 * @param hasInputHash false for the hash of formats 5 and 6
 * @param replacesRows whether the transaction had truncated the table; unknown without {@code
 *     hasInputHash}
 * @param userId the user of the session, or {@link ObjectIds#NONE} if that is unknown
 */
public record RowChecksum(
    long rowCount,
    long hashSum,
    long sourceHash,
    long inputHash,
    boolean hasInputHash,
    boolean replacesRows,
    long userId) {
  public RowChecksum {
    inputHash = hasInputHash ? inputHash : hashSum;
  }

  /** Creates the checksum of rows that a client has sent, which are their own source. */
  public static RowChecksum create(long rowCount, MultisetHash.Sums sums, boolean isLegacy) {
    return new RowChecksum(
        rowCount,
        sums.rowHash(),
        sums.inputHash(),
        sums.inputHash(),
        !isLegacy,
        false,
        ObjectIds.NONE);
  }

  /** Returns the scheme whose hashes are comparable with those that {@code label} has or gets. */
  public static MultisetHash.Scheme selectScheme(CatalogState state, String label, Table table) {
    CatalogState.LabelCommit owner = state.labels().get(label);
    RowChecksum committed = owner == null ? null : owner.checksums().get(table.id());
    return new MultisetHash.Scheme(
        table.getConstraints().columnIds().listIds(table.layout().columns().size()),
        table.getConstraints().columnIds().fillHashes(),
        Set.of(),
        committed != null && !committed.hasInputHash);
  }

  public RowChecksum addRows(RowChecksum other) {
    return new RowChecksum(
        rowCount + other.rowCount,
        hashSum + other.hashSum,
        sourceHash + other.sourceHash,
        inputHash + other.inputHash,
        hasInputHash,
        replacesRows || other.replacesRows,
        userId);
  }

  public RowChecksum withSourceHash(long newSourceHash) {
    return new RowChecksum(
        rowCount, hashSum, newSourceHash, inputHash, hasInputHash, replacesRows, userId);
  }

  public RowChecksum withReplacement() {
    return new RowChecksum(rowCount, hashSum, sourceHash, inputHash, hasInputHash, true, userId);
  }

  public RowChecksum withUserId(long newUserId) {
    return new RowChecksum(
        rowCount, hashSum, sourceHash, inputHash, hasInputHash, replacesRows, newUserId);
  }

  RowChecksum mapUserId(Map<Long, Long> newIds) {
    return withUserId(newIds.getOrDefault(userId, ObjectIds.NONE));
  }

  boolean isRepetitionOf(RowChecksum other) {
    return (rowCount == other.rowCount
            && (hashSum == other.hashSum || inputHash == other.inputHash))
        || sourceHash == other.sourceHash;
  }
}
