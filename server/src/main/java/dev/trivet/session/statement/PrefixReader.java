package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.expression.value.Constants;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.binder.BoundQuery;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result whose first rows come from a run with a LIMIT. Only a client that reads past them
 * causes a run of the whole query, in the same snapshot. That run has its own row order, so the
 * rows of the prefix are subtracted from it as a multiset (journal/result-prefix.md).
 */
final class PrefixReader implements BatchReader {
  private static final long MIN_PREFIX_ROW_COUNT = Batch.DEFAULT_ROW_COUNT;
  private static final long MAX_PREFIX_ROW_COUNT = 100_000;

  /** The prefix is computed twice for a client that reads all rows, so it must be a small part. */
  private static final int MIN_ROWS_PER_PREFIX_ROW = 32;

  /** A row's entries in {@link #prefixHashes} and {@link #prefixCounts}. */
  static final int BYTES_PER_PREFIX_ROW = 192;

  private final List<DataType> types;
  private final Supplier<BatchReader> wholeResult;
  private final Runnable releaseSnapshot;
  private final KeyHasher hasher;
  private final BatchGatherer gatherer;

  /** Rules out most rows quickly. The digests decide, since 1.0 and 1.00 have the same hash. */
  private final Set<Long> prefixHashes = new HashSet<>();

  private final Map<Bytes, Integer> prefixCounts = new HashMap<>();
  private final BatchReader prefix;
  private @Nullable BatchReader whole;

  PrefixReader(
      List<DataType> types,
      BatchReader prefix,
      Supplier<BatchReader> wholeResult,
      Runnable releaseSnapshot) {
    this.types = types;
    this.prefix = prefix;
    this.wholeResult = wholeResult;
    this.releaseSnapshot = releaseSnapshot;
    hasher = new KeyHasher(types, IntStream.range(0, types.size()).toArray());
    gatherer = new BatchGatherer(types.size());
  }

  /**
   * Returns the size of the prefix for a client that asks for {@code rowLimit} rows, or empty if
   * the whole query should run at once. With a filter or a join, even the prefix could take a full
   * scan.
   */
  static OptionalLong findPrefixRowCount(
      BoundQuery query, CatalogSnapshot snapshot, long rowLimit) {
    PlanNode source = query.root();
    while (source instanceof PlanNode.Project project && !PlanNodes.isVolatile(project)) {
      source = project.input();
    }
    long rowCount = Math.max(rowLimit, MIN_PREFIX_ROW_COUNT);
    return rowCount <= MAX_PREFIX_ROW_COUNT
            && query.recursiveTables().isEmpty()
            && query.guardedQuery() == null
            && source instanceof PlanNode.Scan scan
            && snapshot.getTable(scan.tableId()).getRowCount() >= rowCount * MIN_ROWS_PER_PREFIX_ROW
        ? OptionalLong.of(rowCount)
        : OptionalLong.empty();
  }

  @Override
  public @Nullable Batch read() {
    if (whole == null) {
      Batch batch = prefix.read();
      if (batch != null) {
        addPrefixRows(batch);
        return batch;
      }
      whole = wholeResult.get();
      releaseSnapshot.run();
    }
    for (Batch batch; (batch = whole.read()) != null; ) {
      Batch remaining = prefixCounts.isEmpty() ? batch : removePrefixRows(batch);
      if (remaining.rowCount() > 0) {
        return remaining;
      }
    }
    if (!prefixCounts.isEmpty()) {
      throw new IllegalStateException(
          "the result lacks %d distinct rows of its prefix".formatted(prefixCounts.size()));
    }
    return null;
  }

  @Override
  public void close() {
    releaseSnapshot.run();
    prefix.close();
    if (whole != null) {
      whole.close();
    }
  }

  private void addPrefixRows(Batch batch) {
    long[] hashes = hasher.hash(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      prefixHashes.add(hashes[row]);
      prefixCounts.merge(computeDigest(batch, row), 1, Integer::sum);
    }
  }

  private Batch removePrefixRows(Batch batch) {
    long[] hashes = hasher.hash(batch);
    int[] keptRows = new int[batch.rowCount()];
    int keptCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!prefixHashes.contains(hashes[row]) || !removeDigest(computeDigest(batch, row))) {
        keptRows[keptCount++] = row;
      }
    }
    return keptCount == batch.rowCount() ? batch : gatherer.gather(batch, keptRows, keptCount);
  }

  private boolean removeDigest(Bytes digest) {
    Integer count = prefixCounts.remove(digest);
    if (count != null && count > 1) {
      prefixCounts.put(digest, count - 1);
    }
    return count != null;
  }

  private Bytes computeDigest(Batch batch, int row) {
    MessageDigest digest = createDigest();
    for (int column = 0; column < types.size(); column++) {
      Constant value = Constants.fromVector(types.get(column), batch.getColumn(column), row);
      byte[] bytes = value.bytesValue() == null ? new byte[0] : value.bytesValue().data();
      long header = Objects.requireNonNullElse(value.longValue(), (long) bytes.length);
      digest.update((byte) (value.isNull() ? 0 : 1));
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(header).array());
      digest.update(bytes);
    }
    return new Bytes(digest.digest());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
