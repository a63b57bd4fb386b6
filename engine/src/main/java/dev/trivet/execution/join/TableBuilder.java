package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of all lanes into one {@link JoinTable}. The lanes first move the rows into
 * partitions, then compute the directory, and then store the rows, each lane a partition at a time.
 * No step takes a lock or misses the cache at random, and those that move rows release their input
 * as they go.
 */
public final class TableBuilder {
  private final JoinSpec spec;
  private final LaneTeam team;
  private final int rowCount;
  private final SlotChooser chooser;
  private final StringPages strings;
  private final WordPages words;
  private final Queue<PartitionBuilder> reusableBuilders = new ConcurrentLinkedQueue<>();
  private SlotFunction function;
  private SlotPartitions partitions;
  private volatile boolean hasCrowdedEntries;
  private volatile boolean hasSharedRows;
  private volatile boolean hasDuplicates;

  private TableBuilder(JoinSpec spec, BuildInput input, LaneTeam team) {
    this.spec = spec;
    this.team = team;
    strings = input.strings();
    rowCount = input.rowCount();
    words = new WordPages(rowCount, spec.wordCount, strings.maxPageBytes);
    chooser = new SlotChooser(spec, rowCount, input.minimumCode(), input.codeRange());
    function = chooser.chooseFunction(input.chunks());
    partitions = partitionRows(input);
  }

  /** Returns the memory that {@link #build} needs, with that of {@code laneRows}. */
  static long getPeakBytes(JoinSpec spec, List<BuildRows> laneRows) {
    long tableBytes = 0;
    long wordCount = 0;
    for (BuildRows rows : laneRows) {
      tableBytes += rows.getTableBytes();
      wordCount += rows.getRowCount() * spec.wordCount;
    }
    return tableBytes
        + getScratchBytes(wordCount, laneRows.size(), laneRows.getFirst().stringPages.maxPageBytes);
  }

  /** Returns the memory that building a table of {@code wordCount} words needs beside the table. */
  public static long getScratchBytes(long wordCount, int laneCount, int pageBytes) {
    int partitionCount = SlotPartitions.getMaxPartitionCount(wordCount, laneCount);
    if (partitionCount == 1) {
      return wordCount * Long.BYTES;
    }
    long unusedWordCount = SlotPartitions.getUnusedWordCount(wordCount, laneCount);
    // Each lane has one partition twice, or a part of that size of a larger one.
    long copiedWordCount =
        2 * wordCount * laneCount / partitionCount
            + (long) pageBytes * getSparePageCount(laneCount) / Long.BYTES;
    return (unusedWordCount + Math.min(wordCount, copiedWordCount)) * Long.BYTES;
  }

  /** Consumes {@code input}. The caller leads {@code team}. */
  static JoinTable build(JoinSpec spec, BuildInput input, LaneTeam team) {
    TableBuilder builder = new TableBuilder(spec, input, team);
    WordPages entries = builder.tryBuildEntries();
    if (entries == null) {
      builder.partitions.returnRows(input);
      builder.function = builder.chooser.chooseFunctionForDuplicates(input.chunks());
      builder.partitions = builder.partitionRows(input);
      entries = Objects.requireNonNull(builder.tryBuildEntries());
    }
    return builder.storeRows(entries, input.maxRecordBytes()).addIndexes(team);
  }

  private static int getSparePageCount(int laneCount) {
    return Math.ceilDiv(laneCount, 3);
  }

  private SlotPartitions partitionRows(BuildInput input) {
    return SlotPartitions.partitionRows(
        spec,
        input,
        function,
        team,
        () -> words.allocateAhead(0, getSparePageCount(team.getLaneCount())));
  }

  /** Returns the directory's entries, or null if a partition {@link #isCrowded}. */
  private @Nullable WordPages tryBuildEntries() {
    hasCrowdedEntries = false;
    hasSharedRows = false;
    reusableBuilders.clear();
    int[] firstRows = partitions.computeFirstRows();
    WordPages entries =
        new WordPages(RankDirectory.getEntryCount(function), 1, strings.maxPageBytes);
    team.forEachIndex(
        partitions.getPartitionCount(),
        () -> {
          PartitionBuilder builder = createPartitionBuilder();
          reusableBuilders.add(builder);
          return partition -> {
            if (hasCrowdedEntries) {
              return;
            }
            PartitionBuilder.SharedRows shared =
                builder.storeEntries(
                    partition, partitions.getChunks(partition), firstRows[partition], entries);
            if (shared.rowCount() > 0) {
              hasSharedRows = true;
            }
            if (isCrowded(shared, firstRows[partition + 1] - firstRows[partition])) {
              hasCrowdedEntries = true;
            }
          };
        });
    return hasCrowdedEntries ? null : entries;
  }

  /**
   * Returns whether a function that keeps adjacent codes together makes lookups search too long.
   */
  private boolean isCrowded(PartitionBuilder.SharedRows shared, int partitionRowCount) {
    int referenceRowCount = Math.max(partitionRowCount, rowCount / partitions.getPartitionCount());
    return switch (function) {
      case SlotFunction.Direct direct ->
          direct.shift() == 0 && shared.rowCount() > referenceRowCount / 8;
      case SlotFunction.Scaled _ ->
          shared.rowCount() > referenceRowCount / 4
              || shared.maxEntryRowCount() > PartitionBuilder.MAX_COMPARED_ROW_COUNT;
      case SlotFunction.Hashed _, SlotFunction.Ranged _ -> false;
    };
  }

  private JoinTable storeRows(WordPages entries, int maxRecordBytes) {
    int[] firstRows = partitions.computeFirstRows();
    int entryCount = RankDirectory.getEntryCount(function);
    int windowRowCount =
        Math.max(words.getPageRowCount(), Math.ceilDiv(rowCount, partitions.getPartitionCount()));
    team.forEachIndex(
        partitions.getPartitionCount(),
        () -> {
          PartitionBuilder builder =
              Objects.requireNonNullElseGet(reusableBuilders.poll(), this::createPartitionBuilder);
          return partition -> {
            words.allocateAhead(firstRows[partition], getSparePageCount(team.getLaneCount()));
            builder.storeRows(
                partition,
                partitions.getChunks(partition),
                firstRows[partition + 1],
                windowRowCount,
                entries,
                words);
            if (hasSharedRows && !hasDuplicates && builder.mayHaveDuplicates(words)) {
              hasDuplicates = true;
            }
          };
        });
    int matchableCount = RankDirectory.getFirstRow(entries.getFirstWord(entryCount - 1));
    boolean isGapless =
        function instanceof SlotFunction.Direct direct
            && direct.shift() == 0
            && !hasSharedRows
            && matchableCount == chooser.codeRange();
    RankDirectory directory = new RankDirectory(function, entries, isGapless ? matchableCount : 0);
    JoinTable.Summary summary =
        new JoinTable.Summary(rowCount, hasSharedRows, !hasDuplicates, maxRecordBytes);
    return new JoinTable(spec, directory, words, strings, summary);
  }

  private PartitionBuilder createPartitionBuilder() {
    return new PartitionBuilder(spec.codeMask, function, partitions.entryCount(), rowCount);
  }
}
