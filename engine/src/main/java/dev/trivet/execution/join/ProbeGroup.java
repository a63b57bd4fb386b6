package dev.trivet.execution.join;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowPacker;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillPartitions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Streams the left input of all lanes through one {@link BuildSide}, of which it ends one use. The
 * lanes wait for each other only if rows remain to be emitted after the input has ended.
 *
 * <p>A lane whose downstream sink needs no more input may have dropped probe rows, so that build
 * rows wrongly seem unmatched. The task's output is then sufficient, and no lane emits more.
 */
public final class ProbeGroup {
  private final JoinSpec spec;
  private final BuildSide build;
  private final OperatorContext context;
  private final LaneTeam team;
  private final @Nullable ChainLink link;
  private final SpillPartitions spilled;
  private final Prober[] probers;
  private final AtomicInteger openedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private boolean[] buildMatches;

  public ProbeGroup(JoinSpec spec, BuildSide build, OperatorContext context, int laneCount) {
    this(spec, build, context, new LaneTeam(laneCount), null);
  }

  /** With a {@code link}, the output may include unmatched rows. */
  public ProbeGroup(
      JoinSpec spec,
      BuildSide build,
      OperatorContext context,
      LaneTeam team,
      @Nullable ChainLink link) {
    this.link = link;
    this.spec = spec;
    this.build = build;
    this.context = context;
    this.team = team;
    spilled =
        new SpillPartitions(
            context, spec.probeLayout.getPackedTypes(), HybridBuild.PARTITION_COUNT, build.depth);
    probers = new Prober[team.getLaneCount()];
    buildMatches =
        build.getTable() instanceof JoinTable table
            ? TableProber.createBuildMatches(spec, table)
            : new boolean[0];
  }

  /** Returns the calling lane's sink. Each lane must open one and finish it. */
  public BatchSink openProber(BatchSink downstream) {
    return openProber(openedCount.getAndIncrement(), downstream);
  }

  BatchSink openProber(int lane, BatchSink downstream) {
    probers[lane] = new Prober(lane, downstream);
    return probers[lane];
  }

  /** Emits all remaining rows, as the team's leader, without finishing the downstream sinks. */
  void emitRemainingRows() {
    List<BatchSink> downstreams = Arrays.stream(probers).map(prober -> prober.downstream).toList();
    SpilledJoin join = new SpilledJoin(spec, context, team, downstreams);
    spilled.finish();
    if (spec.join.type().tracksRightMatches() && join.needsOutput()) {
      team.runOnAllLanes(
          lane -> requireNonNull(probers[lane].tableProber).emitBuildRows(lane, probers.length));
    }
    // The spilled partitions need the resident table's memory.
    for (Prober prober : probers) {
      prober.releaseTable();
    }
    buildMatches = new boolean[0];
    build.releaseTable();
    join.joinPartitions(build, spilled);
    spilled.close();
    build.releaseFiles();
  }

  private final class ProbeSpiller {
    private final KeyCoder coder = new KeyCoder(spec, spec.probeKeyIndexes);
    private final MatchableRows matchableRows = new MatchableRows(spec.probeColumns.size());
    private final RowPacker packer = new RowPacker(spec.probeLayout);
    private final RowSpiller spiller = new RowSpiller(spilled, spec.probeColumns.size());

    /** Returns the rows of the resident partitions. */
    Batch spillRows(Batch batch) {
      long[] codes = coder.encode(batch);
      // The rows that a ChainLink left in the batch cannot be packed.
      Batch rows =
          spec.join.type().keepsUnmatchedLeft() ? batch : matchableRows.selectRows(batch, codes);
      if (rows.rowCount() == 0) {
        return rows;
      }
      if (rows.rowCount() < batch.rowCount()) {
        codes = coder.encode(rows);
      }
      return spiller.spillRows(rows, packer.pack(rows), codes, build.residentCount);
    }
  }

  private final class Prober implements BatchSink {
    private final int lane;
    private final BatchSink downstream;
    private final @Nullable ProbeSpiller spiller;
    private @Nullable LookupProber lookupProber;
    private @Nullable TableProber tableProber;

    Prober(int lane, BatchSink downstream) {
      this.lane = lane;
      this.downstream = downstream;
      lookupProber = LookupProber.tryCreate(spec, build.getTable(), link, downstream);
      if (lookupProber == null) {
        JoinTable table = (JoinTable) build.getTable();
        tableProber = new TableProber(spec, table, buildMatches, context, downstream);
        tableProber.useDictionaries(build.getDictionaries());
      }
      spiller = build.hasSpilled() ? new ProbeSpiller() : null;
    }

    @Override
    public void accept(Batch batch) {
      Batch resident = spiller == null ? batch : spiller.spillRows(batch);
      if (resident.rowCount() == 0) {
        return;
      }
      if (lookupProber != null) {
        lookupProber.probe(resident);
      } else {
        requireNonNull(tableProber).probe(resident);
      }
    }

    @Override
    public boolean needsInput() {
      return (build.rowCount > 0 || spec.join.type().keepsUnmatchedLeft())
          && downstream.needsInput();
    }

    @Override
    public void finish() {
      if (build.hasSpilled() || spec.join.type().tracksRightMatches()) {
        team.joinTeam(lane, ProbeGroup.this::emitRemainingRows);
      } else {
        releaseTable();
        if (finishedCount.incrementAndGet() == probers.length) {
          build.release();
        }
      }
      downstream.finish();
    }

    /** Lets the collector free the table. */
    void releaseTable() {
      lookupProber = null;
      tableProber = null;
    }
  }
}
