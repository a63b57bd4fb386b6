package dev.trivet.execution.join;

import dev.trivet.io.cpu.TimeSlice;
import java.util.Arrays;
import java.util.List;

/**
 * Fills the entries of a {@link CellDirectory} and their cells, for one lane. It reads a partition
 * twice, the second time from the cache.
 */
final class CellPartitionBuilder {
  /** Evenly spread codes move their rows by a tenth of a slot on average. */
  private static final double MAX_MEAN_DISPLACEMENT = 0.5;

  private final JoinSpec spec;
  private final CellDirectory directory;
  private final CellPages cells;
  private final CellWriter writer;
  private final long[] entries;
  private final long[] codes;
  private final int[] slots;
  private final int[] addresses;
  private final int[] displacedRows;

  /** For each row of the partition, the distance from its code's slot to its own. */
  private byte[] displacements = new byte[0];

  private int firstEntry;
  private boolean hasDuplicates;

  CellPartitionBuilder(
      JoinSpec spec, CellDirectory directory, CellPages cells, int entryCount, int maxRowCount) {
    this.spec = spec;
    this.directory = directory;
    this.cells = cells;
    entries = new long[entryCount];
    codes = new long[Math.min(maxRowCount, RowChunk.WORD_CAPACITY)];
    slots = new int[codes.length];
    addresses = new int[codes.length];
    displacedRows = new int[codes.length];
    writer = new CellWriter(cells, codes.length);
  }

  /** Returns whether two rows of a stored partition have the same code. */
  boolean hasDuplicates() {
    return hasDuplicates;
  }

  /**
   * Stores the {@code rowCount} rows of {@code partition} from cell {@code firstCell} on. Returns
   * false if their codes are too clustered for the directory.
   */
  boolean tryStorePartition(int partition, List<RowChunk> chunks, int firstCell, int rowCount) {
    firstEntry = partition * entries.length;
    int entryCount =
        Math.min(entries.length, RankDirectory.getEntryCount(directory.function()) - firstEntry);
    Arrays.fill(entries, 0);
    if (!directory.hasCells()) {
      chunks.forEach(this::markSlots);
      hasDuplicates |= computeRanks(0, entryCount) < rowCount;
    } else if (rowCount <= (long) entryCount << RankDirectory.ENTRY_SHIFT
        && tryOccupySlots(chunks, rowCount)
        && computeRanks(firstCell, entryCount) == rowCount) {
      storeCells(chunks);
    } else {
      return false;
    }
    directory.entries().storeRange(entries, entryCount, firstEntry);
    return true;
  }

  private void markSlots(RowChunk chunk) {
    findSlots(chunk);
    for (int i = 0; i < chunk.rowCount; i++) {
      entries[getEntryIndex(slots[i])] |= Integer.toUnsignedLong(1 << slots[i]);
    }
  }

  private boolean tryOccupySlots(List<RowChunk> chunks, int rowCount) {
    if (displacements.length < rowCount) {
      displacements = new byte[rowCount];
    }
    // Without tags, a lookup cannot tell a displaced row from another.
    double maxMean = cells.format.tagBits == 0 ? 0 : MAX_MEAN_DISPLACEMENT;
    long totalDisplacement = 0;
    int row = 0;
    for (RowChunk chunk : chunks) {
      findSlots(chunk);
      totalDisplacement += occupySlots(chunk.rowCount, row);
      row += chunk.rowCount;
      if (totalDisplacement > maxMean * row) {
        return false;
      }
    }
    return true;
  }

  /** Returns the sum of the displacements. A row of a full entry gets no slot. */
  private int occupySlots(int count, int firstRow) {
    int total = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int index = getEntryIndex(slot);
      int bits = (int) entries[index];
      int displacement = Integer.numberOfTrailingZeros(Integer.rotateRight(~bits, slot));
      entries[index] = Integer.toUnsignedLong(bits | (1 << (slot + displacement)));
      displacements[firstRow + i] = (byte) displacement;
      total += displacement;
    }
    return total;
  }

  /** Returns the number of occupied slots. */
  private int computeRanks(int firstCell, int entryCount) {
    int cell = firstCell;
    for (int i = 0; i < entryCount; i++) {
      long bits = entries[i];
      entries[i] = bits | ((long) cell << Integer.SIZE);
      cell += Long.bitCount(bits);
    }
    return cell - firstCell;
  }

  private void storeCells(List<RowChunk> chunks) {
    int row = 0;
    for (RowChunk chunk : chunks) {
      findSlots(chunk);
      int displacedCount = computeAddresses(chunk.rowCount, row);
      boolean _ = writer.storeRows(chunk, addresses);
      hasDuplicates |= findDuplicate(displacedCount, row);
      row += chunk.rowCount;
    }
  }

  /** Also lists the displaced rows, and returns their number. */
  private int computeAddresses(int count, int firstRow) {
    int cellBytes = cells.format.cellBytes;
    int displacedCount = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int displacement = displacements[firstRow + i];
      long entry = entries[getEntryIndex(slot)];
      addresses[i] = CellDirectory.findCellNumber(entry, slot + displacement) * cellBytes;
      displacedRows[displacedCount] = i;
      displacedCount += -displacement >>> (Integer.SIZE - 1);
    }
    return displacedCount;
  }

  /** A row was displaced only by earlier rows, among which is any earlier one with its code. */
  private boolean findDuplicate(int displacedCount, int firstRow) {
    long tagMask = cells.format.getTagMask();
    for (int i = 0; i < displacedCount; i++) {
      int row = displacedRows[i];
      long entry = entries[getEntryIndex(slots[row])];
      for (int distance = 0; distance < displacements[firstRow + row]; distance++) {
        int cellNumber = CellDirectory.findCellNumber(entry, slots[row] + distance);
        if (((cells.readWord(cellNumber * cells.format.cellBytes, 0) ^ codes[row]) & tagMask)
            == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void findSlots(RowChunk chunk) {
    TimeSlice.checkpoint();
    chunk.readCodes(spec.codeMask, codes);
    directory.function().findSlots(codes, chunk.rowCount, slots);
  }

  private int getEntryIndex(int slot) {
    return (slot >>> RankDirectory.ENTRY_SHIFT) - firstEntry;
  }
}
