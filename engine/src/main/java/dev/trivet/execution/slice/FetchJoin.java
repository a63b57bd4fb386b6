package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.join.ChainLink;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One task's part of a lookup join in one slice, whose keys span so few codes that a bitmap covers
 * them.
 *
 * <p>The build rows go to the owners of their codes, which store them in arrays. The probe rows
 * stay on their task and in their order. Each owner gets the set of its codes that they have, and
 * replies with one payload for each. That is three messages for each pair of tasks, and no end
 * marker.
 *
 * <p>The tasks vote before any probe row is read. If one has a duplicate key or too little memory,
 * all replay their build rows into the planned join.
 */
public final class FetchJoin {
  /** Up to this density of codes, requests would save few bytes. */
  private static final double MAX_WHOLE_CODES_PER_ROW = 0.5;

  /** The same for a join whose plan sends all build rows to all workers, with their keys. */
  private static final double MAX_REPLICATED_CODES_PER_ROW = 1.25;

  /** The kinds of a join's messages. */
  enum Tag {
    BUILD_ROWS,
    VOTE,
    REQUEST,
    REPLY
  }

  final FetchSpec spec;
  final CodeSpace space;
  final PeerMessages peers;
  final OperatorContext context;

  private final FetchBuilder builder;

  /** Whether every task gets the payloads of all codes. */
  private final boolean isWhole;

  private final MemoryReservation wholeMemory;

  private FetchJoin(
      FetchSpec spec,
      CodeSpace space,
      boolean isWhole,
      PeerMessages peers,
      OperatorContext context) {
    this.isWhole = isWhole;
    wholeMemory = context.createReservation();
    this.spec = spec;
    this.space = space;
    this.peers = peers;
    this.context = context;
    builder = new FetchBuilder(this);
  }

  /** Returns null if the slice's keys are too sparse. All tasks decide alike. */
  public static @Nullable FetchJoin tryCreate(
      FetchSpec spec,
      SlicePlan plan,
      int slice,
      double[] taskWeights,
      PeerMessages peers,
      OperatorContext context) {
    List<@Nullable Domain> domains = new ArrayList<>();
    for (int key = 0; key < spec.buildKeyIndexes.length; key++) {
      Domain whole = spec.buildFields.get(spec.buildKeyIndexes[key]).domain();
      domains.add(plan.narrowKey(spec.join, spec.join.keys().get(key), whole, slice));
    }
    CodeSpace space =
        CodeSpace.tryCreate(
            domains,
            spec.getRowBitCount(),
            plan,
            taskWeights,
            context.getChoices().forces(Choice.FETCH_JOINS));
    if (space == null) {
      return null;
    }
    double maxCodesPerRow =
        spec.join.isReplicated() ? MAX_REPLICATED_CODES_PER_ROW : MAX_WHOLE_CODES_PER_ROW;
    boolean isWhole =
        context.getChoices().allows(Choice.WHOLE_FETCHES)
            && space.getInvalidCode() <= CodedRows.MAX_ROW_COUNT
            && space.getInvalidCode()
                <= maxCodesPerRow * plan.getSliceRowCount() / peers.getTaskCount();
    return new FetchJoin(spec, space, isWhole, peers, context);
  }

  /** Returns the sink of the task's build rows. */
  public BatchSink getBuilder() {
    return builder;
  }

  /**
   * Stores the rows that this task owns, once its builder has finished. It passes the result of the
   * vote to {@code onVote}, and if that is true serves all tasks until their probes have ended.
   */
  public void serveTasks(Consumer<Boolean> onVote) {
    try (FetchServer server = new FetchServer(this)) {
      long wholeBytes =
          isWhole ? (long) space.getInvalidCode() * spec.getRowBitCount() / Byte.SIZE : 0;
      boolean canServe =
          server.receiveRows() && builder.hasSentRows() && wholeMemory.tryResize(wholeBytes);
      if (peers.reduceValues(getTag(Tag.VOTE), new long[] {canServe ? 1 : 0}, Math::min)[0] == 0) {
        wholeMemory.close();
        onVote.accept(false);
        return;
      }
      builder.replayRows(_ -> {});
      (isWhole ? Choice.WHOLE_FETCHES : Choice.FETCH_JOINS).recordUse();
      onVote.accept(true);
      if (isWhole) {
        server.sendAllRows();
      } else {
        server.serveRequests();
      }
    }
  }

  /** Returns the sink of the task's probe rows, after a vote of true. */
  public BatchSink openProber(@Nullable ChainLink link, BatchSink downstream) {
    return isWhole
        ? new WholeProber(this, link, downstream, wholeMemory::close)
        : new FetchProber(this, downstream);
  }

  /** Passes the task's build rows to {@code consumer}, after a vote of false. */
  public void replayBuildRows(Consumer<Batch> consumer) {
    RowUnpacker unpacker = new RowUnpacker(new RowLayout(spec.buildFields));
    builder.replayRows(packed -> consumer.accept(unpacker.unpack(packed)));
  }

  int getTag(Tag tag) {
    return PeerMessages.createTag(spec.join.id(), tag.ordinal());
  }
}
