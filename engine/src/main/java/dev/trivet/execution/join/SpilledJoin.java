package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import dev.trivet.execution.SpillPartitions;
import dev.trivet.plan.JoinType;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins spilled partitions one after another, each on all lanes. The team's leader runs it. */
final class SpilledJoin {
  /** This much of a partition is loaded without asking, so that any grant makes progress. */
  private static final int MIN_PIECE_BYTES = 8 << 10;

  /** A null file has no rows. */
  private record Partition(@Nullable SpillFile buildFile, @Nullable SpillFile probeFile) {}

  private final JoinSpec spec;
  private final OperatorContext context;
  private final LaneTeam team;
  private final List<BatchSink> downstreams;
  private final Queue<Partition> partitions = new ArrayDeque<>();
  private List<SpillFile.Reader> nextBuildReaders = List.of();

  SpilledJoin(JoinSpec spec, OperatorContext context, LaneTeam team, List<BatchSink> downstreams) {
    this.spec = spec;
    this.context = context;
    this.team = team;
    this.downstreams = downstreams;
  }

  /** Returns whether every lane's downstream sink needs more rows. */
  boolean needsOutput() {
    return downstreams.stream().allMatch(BatchSink::needsInput);
  }

  void joinPartitions(BuildSide parent, SpillPartitions probeFiles) {
    for (int index = parent.residentCount; index < HybridBuild.PARTITION_COUNT; index++) {
      Partition partition = new Partition(parent.spilled.getFile(index), probeFiles.getFile(index));
      if ((partition.buildFile != null || spec.join.type().keepsUnmatchedLeft())
          && (partition.probeFile != null || spec.join.type().keepsUnmatchedRight())) {
        partitions.add(partition);
      }
    }
    openNextBuildFile();
    while (!partitions.isEmpty() && needsOutput()) {
      Partition partition = partitions.remove();
      joinPartition(parent, partition.buildFile, partition.probeFile);
    }
    nextBuildReaders.forEach(BatchReader::close);
  }

  private void openNextBuildFile() {
    nextBuildReaders =
        partitions.isEmpty() ? List.of() : openReaders(partitions.element().buildFile);
  }

  /** Uses {@link #nextBuildReaders}, and replaces them. */
  private void joinPartition(
      BuildSide parent, @Nullable SpillFile buildFile, @Nullable SpillFile probeFile) {
    try (MemoryReservation readBuffers = context.createReservation()) {
      readBuffers.resize(2L * SpillFile.BUFFER_BYTES * team.getLaneCount());
      // A partition that kept most of its parent's rows has a hot key, which no hash can split.
      if (buildFile != null
          && estimateRowBytes(buildFile) > MIN_PIECE_BYTES
          && buildFile.getRowCount() < parent.rowCount * 3 / 4) {
        joinRecursively(probeFile, parent.depth + 1);
      } else {
        joinPieces(buildFile, probeFile);
        openNextBuildFile();
      }
    }
  }

  private long estimateRowBytes(SpillFile buildFile) {
    long wordBytes = buildFile.getRowCount() * spec.buildLayout.getWordCount() * Long.BYTES;
    return Math.max(wordBytes, buildFile.getBytes());
  }

  private void joinRecursively(@Nullable SpillFile probeFile, int depth) {
    HybridBuild build = new HybridBuild(spec, context, team, depth);
    List<SpillFile.Reader> buildReaders = nextBuildReaders;
    team.runOnAllLanes(lane -> readAll(buildReaders, lane, packed -> build.addRows(lane, packed)));
    // Opened first, so that the disks read ahead while the table is built and probed.
    List<SpillFile.Reader> probeReaders = openReaders(probeFile);
    openNextBuildFile();
    ProbeGroup group = new ProbeGroup(spec, build.buildSide(), context, team, null);
    team.runOnAllLanes(
        lane -> {
          BatchSink prober = group.openProber(lane, downstreams.get(lane));
          RowUnpacker unpacker = new RowUnpacker(spec.probeLayout);
          readAll(probeReaders, lane, packed -> prober.accept(unpacker.unpack(packed)));
        });
    group.emitRemainingRows();
  }

  /** A block nested loop: reads the probe file once for each piece that fits in memory. */
  private void joinPieces(@Nullable SpillFile buildFile, @Nullable SpillFile probeFile) {
    JoinType type = spec.join.type();
    boolean tracksProbeRows = type.keepsUnmatchedLeft() || type == JoinType.SEMI;
    long trackedRowCount = probeFile != null && tracksProbeRows ? probeFile.getRowCount() : 0;
    List<SpillFile.Reader> buildReaders = nextBuildReaders;
    try (MemoryReservation matchMemory = context.createReservation()) {
      matchMemory.resize(trackedRowCount / Byte.SIZE);
      ProbeMatches matches = new ProbeMatches(trackedRowCount);
      boolean isLastPiece = false;
      while (!isLastPiece && needsOutput()) {
        try (MemoryReservation memory = context.createReservation()) {
          List<BuildRows> piece = BuildRows.createForLanes(spec, context, team.getLaneCount());
          isLastPiece = buildFile == null || !fillPiece(buildReaders, piece, memory);
          JoinTable table = TableBuilder.build(spec, BuildInput.takeRows(spec, piece), team);
          probePiece(table, probeFile, matches, isLastPiece);
        }
      }
    }
    buildReaders.forEach(BatchReader::close);
  }

  /** Returns true if {@code memory} is exhausted, and false if the readers are. */
  private boolean fillPiece(
      List<SpillFile.Reader> readers, List<BuildRows> piece, MemoryReservation memory) {
    AtomicBoolean isFull = new AtomicBoolean();
    team.runOnAllLanes(
        lane -> {
          Batch packed;
          while (!isFull.get() && (packed = readers.get(lane).read()) != null) {
            context.checkpoint();
            piece.get(lane).add(packed);
            synchronized (this) {
              long bytes = TableBuilder.getPeakBytes(spec, piece);
              if (bytes > spec.getMaxTableBytes() || !memory.tryResize(bytes)) {
                memory.resize(bytes);
                isFull.compareAndSet(false, bytes >= 2 * MIN_PIECE_BYTES);
              }
            }
          }
        });
    return isFull.get();
  }

  private void probePiece(
      JoinTable table, @Nullable SpillFile probeFile, ProbeMatches matches, boolean isLastPiece) {
    boolean[] buildMatches = TableProber.createBuildMatches(spec, table);
    List<TableProber> probers =
        downstreams.stream()
            .map(sink -> new TableProber(spec, table, buildMatches, context, sink))
            .toList();
    List<SpillFile.Reader> readers = openReaders(probeFile);
    team.runOnAllLanes(
        lane -> {
          RowUnpacker unpacker = new RowUnpacker(spec.probeLayout);
          readAll(
              readers,
              lane,
              packed -> {
                Batch batch = unpacker.unpack(packed);
                long firstRow = readers.get(lane).getFirstRow();
                boolean[] matched = matches.getFlags(firstRow, batch.rowCount());
                probers.get(lane).probePiece(batch, matched, isLastPiece);
                matches.addFlags(firstRow, matched);
              });
        });
    if (needsOutput()) {
      team.runOnAllLanes(lane -> probers.get(lane).emitBuildRows(lane, probers.size()));
    }
  }

  private List<SpillFile.Reader> openReaders(@Nullable SpillFile file) {
    return file == null ? List.of() : file.openReaders(team.getLaneCount());
  }

  private void readAll(List<SpillFile.Reader> readers, int lane, Consumer<Batch> consumer) {
    if (readers.isEmpty()) {
      return;
    }
    try (BatchReader reader = readers.get(lane)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        context.checkpoint();
        consumer.accept(batch);
      }
    }
  }
}
