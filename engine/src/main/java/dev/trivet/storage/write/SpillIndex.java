package dev.trivet.storage.write;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.disk.DiskFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Lists the spilled batches of one bucket. It writes their descriptions to the spill file as
 * blocks, and those of blocks likewise, so its memory grows only with the logarithm of their count.
 * One thread at a time adds batches.
 */
final class SpillIndex {
  private static final int MIN_BLOCK_ENTRY_COUNT = 16;

  /** A block is stored and read like a batch, but has no rows. */
  private static final BatchSummary BLOCK_SUMMARY = new BatchSummary(0, 0, new long[0]);

  private final List<DiskFile> files = new CopyOnWriteArrayList<>();

  /** Batches, blocks of batches, blocks of those, and so on. Higher levels are older. */
  private final List<List<StagedBatch>> levels = new ArrayList<>();

  synchronized void addBatches(List<StagedBatch> batches) {
    getLevel(0).addAll(batches);
  }

  /** Replaces each full level by a block, which {@code spillBlock} moves to a file. */
  void writeBlocks(Consumer<StagedBatch> spillBlock) {
    for (int level = 0; getLevel(level).size() >= MIN_BLOCK_ENTRY_COUNT; level++) {
      ByteOutput output = new ByteOutput();
      getLevel(level).forEach(entry -> writeEntry(entry, output));
      StagedBatch block = new StagedBatch(0, 0, BLOCK_SUMMARY, output.toByteArray());
      spillBlock.accept(block);
      synchronized (this) {
        levels.set(level, new ArrayList<>());
        getLevel(level + 1).add(block);
      }
    }
  }

  /** Describes the entries that are in memory. They refer to {@link #listFiles}. */
  synchronized byte[] encodeLevels() {
    ByteOutput output = new ByteOutput();
    for (int level = 0; level < levels.size(); level++) {
      for (StagedBatch entry : levels.get(level)) {
        output.writeVarLong(level);
        writeEntry(entry, output);
      }
    }
    return output.toByteArray();
  }

  List<DiskFile> listFiles() {
    return List.copyOf(files);
  }

  /** Gives an empty index the results of {@link #encodeLevels} and {@link #listFiles}. */
  synchronized void decodeLevels(byte[] encoded, List<DiskFile> savedFiles) {
    files.addAll(savedFiles);
    for (ByteInput input = new ByteInput(encoded, 0); input.getPosition() < encoded.length; ) {
      getLevel(input.readVarInt()).add(StagedBatch.readEntry(input, files));
    }
  }

  private void writeEntry(StagedBatch entry, ByteOutput output) {
    if (!files.contains(entry.getLocation().file())) {
      files.add(entry.getLocation().file());
    }
    entry.writeEntry(output, files);
  }

  /** Returns the batches and blocks that are in memory, oldest first. */
  synchronized List<StagedBatch> listEntries() {
    return levels.reversed().stream().flatMap(List::stream).toList();
  }

  /** Returns {@code entries} with the batches of each block in its place. */
  List<StagedBatch> expandBlocks(List<StagedBatch> entries, StagedLoad load) {
    List<StagedBatch> blocks = entries.stream().filter(SpillIndex::isBlock).toList();
    if (blocks.isEmpty()) {
      return entries;
    }
    Iterator<byte[]> contents = load.readBatches(blocks).iterator();
    List<StagedBatch> expanded = new ArrayList<>();
    for (StagedBatch entry : entries) {
      if (isBlock(entry)) {
        ByteInput input = new ByteInput(contents.next(), 0);
        while (input.getPosition() < entry.length) {
          expanded.add(StagedBatch.readEntry(input, files));
        }
      } else {
        expanded.add(entry);
      }
    }
    return expandBlocks(expanded, load);
  }

  private synchronized List<StagedBatch> getLevel(int level) {
    while (level >= levels.size()) {
      levels.add(new ArrayList<>());
    }
    return levels.get(level);
  }

  private static boolean isBlock(StagedBatch entry) {
    return entry.summary.rowCount() == 0;
  }
}
