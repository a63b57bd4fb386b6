package dev.trivet.execution.join;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.SpillPartitions;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A finished build input: a table of the resident partitions, and files of the others. */
public final class BuildSide {
  final int depth;
  final int residentCount;
  final long rowCount;
  final SpillPartitions spilled;

  private final MemoryReservation memory;
  private final AtomicInteger tableUserCount = new AtomicInteger(1);
  private final AtomicInteger fileUserCount = new AtomicInteger(1);
  private volatile @Nullable BuildTable table;
  private volatile @Nullable PayloadDictionaries dictionaries;

  BuildSide(
      BuildTable table,
      MemoryReservation memory,
      SpillPartitions spilled,
      int residentCount,
      int depth,
      long rowCount) {
    this.table = table;
    this.memory = memory;
    this.spilled = spilled;
    this.residentCount = residentCount;
    this.depth = depth;
    this.rowCount = rowCount;
    dictionaries = table instanceof JoinTable rows ? new PayloadDictionaries(rows, memory) : null;
  }

  /** Adds users. Each one is a {@link ProbeGroup} that will finish, or a call of release. */
  public void retain(int userCount) {
    tableUserCount.addAndGet(userCount);
    fileUserCount.addAndGet(userCount);
  }

  /** Ends one use. The last one frees the memory and the files. */
  public void release() {
    releaseTable();
    releaseFiles();
  }

  /**
   * Returns the table of an ended attempt with one user, in {@code newMemory}. Returns null if it
   * has spilled, was released, or does not fit.
   */
  public @Nullable BuildSide tryReuse(MemoryReservation newMemory) {
    BuildTable current = table;
    return current == null || hasSpilled() || !newMemory.tryResize(memory.getBytes())
        ? null
        : new BuildSide(current, newMemory, spilled, residentCount, depth, rowCount);
  }

  /** Returns the only instance that codes keys like this table, since the first rows order them. */
  public JoinSpec getSpec() {
    return getTable().getSpec();
  }

  /** Returns true only if no two resident rows have equal keys. */
  public boolean hasUniqueKeys() {
    return getTable().hasUniqueCodes();
  }

  public boolean hasSpilled() {
    return residentCount < HybridBuild.PARTITION_COUNT;
  }

  BuildTable getTable() {
    BuildTable current = table;
    if (current == null) {
      throw new IllegalStateException("the join table was already released");
    }
    return current;
  }

  /** Valid only while {@link #getTable} returns a {@link JoinTable}. */
  PayloadDictionaries getDictionaries() {
    return Objects.requireNonNull(dictionaries);
  }

  void releaseTable() {
    if (tableUserCount.decrementAndGet() == 0) {
      table = null;
      dictionaries = null;
      memory.close();
    }
  }

  void releaseFiles() {
    if (fileUserCount.decrementAndGet() == 0) {
      spilled.close();
    }
  }
}
