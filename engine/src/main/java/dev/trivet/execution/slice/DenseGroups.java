package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.Accumulator;
import dev.trivet.execution.aggregation.Accumulators;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Routing;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One task's part of a final aggregate in one slice, whose keys span so few codes that a bitmap
 * covers them.
 *
 * <p>Each task combines its own rows by the positions of their codes, and sends each owner a set of
 * codes and their states. The owner merges those into arrays. No row is hashed or compared, and
 * only finished groups pass the planned exchange.
 */
public final class DenseGroups {
  private static final int STEP = WordBuffer.CHUNK_ROW_COUNT;

  /** The kinds of an aggregate's messages. */
  private enum Tag {
    VOTE,
    STATES,
    BOUNDS
  }

  private final DenseGroupSpec spec;
  private final List<Domain> keyDomains;
  private final CodeSpace space;
  private final PeerMessages peers;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final List<DataType> stateTypes;
  private final int localCodeCount;
  private List<Accumulator> groups = List.of();
  private byte[] presentFlags = {};

  private DenseGroups(
      DenseGroupSpec spec, CodeSpace space, PeerMessages peers, OperatorContext context) {
    this.spec = spec;
    keyDomains = space.getDomains();
    this.space = space;
    this.peers = peers;
    this.context = context;
    memory = context.createReservation();
    stateTypes = Column.getTypes(spec.listStates());
    localCodeCount = space.countLocalCodes(peers.getLocalTask());
  }

  /** Returns null if the slice's keys are too sparse. All tasks decide alike. */
  public static @Nullable DenseGroups tryCreate(
      DenseGroupSpec spec,
      SlicePlan plan,
      int slice,
      double[] taskWeights,
      PeerMessages peers,
      OperatorContext context) {
    List<@Nullable Domain> domains = new ArrayList<>();
    for (Column key : spec.aggregate.keys()) {
      domains.add(plan.narrowKey(spec.aggregate, key, spec.getField(key).domain(), slice));
    }
    int rowBitCount = (Long.SIZE + 1) * spec.partialCalls.size();
    CodeSpace space =
        CodeSpace.tryCreate(
            domains,
            rowBitCount,
            plan,
            taskWeights,
            context.getChoices().forces(Choice.DENSE_GROUPS));
    return space == null ? null : new DenseGroups(spec, space, peers, context);
  }

  /** Returns whether all tasks have the memory for their arrays. If not, none holds any. */
  public boolean voteOnStart() {
    long bytes =
        localCodeCount * (1 + 2L * Long.BYTES * spec.mergeCalls.size())
            + CodeSet.getRetainedBytes(space);
    long[] vote = {memory.tryResize(bytes) ? 1 : 0};
    if (peers.reduceValues(getTag(Tag.VOTE), vote, Math::min)[0] == 0) {
      memory.close();
      return false;
    }
    Choice.DENSE_GROUPS.recordUse();
    return true;
  }

  /** Returns the sink of the task's input rows. */
  public BatchSink openSender() {
    return new Sender();
  }

  /** Merges the states of all tasks, until each has finished its sender. */
  public void mergeStates() {
    groups = createAccumulators(spec.mergeCalls, spec.listStates(), localCodeCount);
    presentFlags = new byte[localCodeCount];
    IndexSetCodec codec = new IndexSetCodec();
    int[] indexes = new int[STEP];
    for (int openCount = peers.getTaskCount(); openCount > 0; ) {
      byte[] message = peers.takeMessage(getTag(Tag.STATES)).payload();
      int count = codec.decodeSet(message, localCodeCount);
      ByteInput input = new ByteInput(message, IndexSetCodec.getLength(message, localCodeCount));
      openCount -= input.readByte();
      for (int start = 0; start < count; start += STEP) {
        context.checkpoint();
        Batch states = BatchCodec.decode(stateTypes, input);
        System.arraycopy(codec.getIndexes(), start, indexes, 0, states.rowCount());
        for (int row = 0; row < states.rowCount(); row++) {
          presentFlags[indexes[row]] = 1;
        }
        groups.forEach(accumulator -> accumulator.add(states, indexes));
      }
    }
  }

  /** Returns the planned exchange for the finished groups, with the domains that they have. */
  public ExchangeSpec createGroupExchange(WorkMeter meter) {
    int keyCount = keyDomains.size();
    Ranges bounds = new Ranges(groups.size());
    visitGroups((results, _) -> extendBounds(bounds, results));
    Ranges.uniteOverWorkers(List.of(bounds), peers, getTag(Tag.BOUNDS));
    List<Field> fields = new ArrayList<>(spec.outputFields);
    for (int index = 0; index < fields.size(); index++) {
      DataType type = fields.get(index).type();
      int call = index - keyCount;
      if (index < keyCount) {
        fields.set(index, new Field(type, keyDomains.get(index)));
      } else if (type.isLong() && !bounds.isEmpty(call)) {
        fields.set(
            index,
            new Field(
                type, Domain.ofRange(true, bounds.getMinimum(call), bounds.getMaximum(call))));
      }
    }
    Routing.Hash routing = (Routing.Hash) spec.exchange.routing();
    int[] keyIndexes = Column.findIndexes(routing.keys(), spec.aggregate.outputs());
    return new ExchangeSpec(spec.exchange.id(), fields, routing, keyIndexes, 1, meter);
  }

  /** Pushes the groups that this task owns into {@code sink}, finishes it, and frees them. */
  public void emitGroups(BatchSink sink) {
    long[][] keys = new long[keyDomains.size()][STEP];
    visitGroups(
        (results, localIndexes) -> {
          space.decodeKeys(peers.getLocalTask(), localIndexes, results.rowCount(), keys);
          Vector[] columns = new Vector[keys.length + groups.size()];
          Arrays.setAll(
              columns,
              index ->
                  index < keys.length
                      ? new LongVector(keys[index], null)
                      : results.getColumn(index - keys.length));
          sink.accept(new Batch(results.rowCount(), columns));
        });
    groups = List.of();
    memory.close();
    sink.finish();
  }

  /** Passes the results of the groups to {@code visitor}, each batch with its local indexes. */
  private void visitGroups(BiConsumer<Batch, int[]> visitor) {
    FlagSelector selector = new FlagSelector();
    BatchGatherer gatherer = new BatchGatherer(groups.size());
    int[] rows = new int[STEP];
    for (int start = 0; start < localCodeCount; start += STEP) {
      context.checkpoint();
      int length = Math.min(STEP, localCodeCount - start);
      System.arraycopy(presentFlags, start, selector.getFlags(length), 0, length);
      int count = selector.selectRows(length, rows);
      if (count > 0) {
        Batch results = gatherer.filter(emitResults(groups, start, start + length), rows, count);
        for (int row = 0; row < count; row++) {
          rows[row] += start;
        }
        visitor.accept(results, rows);
      }
    }
  }

  private static void extendBounds(Ranges bounds, Batch results) {
    for (int call = 0; call < bounds.getCount(); call++) {
      if (results.getColumn(call) instanceof LongVector column) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < results.rowCount(); row++) {
          long value = column.isNull(row) ? 0 : column.values()[row];
          minimum = Math.min(minimum, value);
          maximum = Math.max(maximum, value);
        }
        bounds.extend(call, minimum, maximum);
      }
    }
  }

  private static List<Accumulator> createAccumulators(
      List<AggregateCall> calls, List<Column> columns, int groupCount) {
    List<Accumulator> accumulators =
        calls.stream().map(call -> Accumulators.create(call, columns)).toList();
    accumulators.forEach(accumulator -> accumulator.grow(groupCount));
    return accumulators;
  }

  private static Batch emitResults(List<Accumulator> accumulators, int start, int end) {
    return new Batch(
        end - start,
        accumulators.stream()
            .map(accumulator -> accumulator.emit(start, end))
            .toArray(Vector[]::new));
  }

  private int getTag(Tag tag) {
    return PeerMessages.createTag(spec.exchange.id(), tag.ordinal());
  }

  /** A message has a set of local indexes, whether it is the task's last, and batches of states. */
  private final class Sender implements BatchSink {
    private final int[] argumentIndexes = Column.findIndexes(spec.arguments, spec.input.outputs());
    private final CodedRows rows =
        new CodedRows(
            space,
            spec.arguments.stream().map(spec::getField).toList(),
            Long.SIZE * stateTypes.size(),
            context);

    @Override
    public void accept(Batch batch) {
      if (!rows.addRows(
          batch.selectColumns(spec.keyIndexes), batch.selectColumns(argumentIndexes))) {
        sendStates(/* isLast= */ false);
        rows.codeSet.clear();
      }
    }

    @Override
    public void finish() {
      sendStates(/* isLast= */ true);
    }

    private void sendStates(boolean isLast) {
      CodeSet codes = rows.codeSet;
      IndexSetCodec codec = new IndexSetCodec();
      byte[][] sets = new byte[space.getTaskCount()][];
      Arrays.setAll(
          sets, owner -> codec.encodeSet(codes.sortCodes(owner), codes.getCodeCount(owner), 0));
      List<Accumulator> states =
          createAccumulators(spec.partialCalls, spec.arguments, codes.getPositionCount());
      rows.drainRows(
          (packed, positions) -> {
            Batch values = rows.unpackRows(packed);
            states.forEach(accumulator -> accumulator.add(values, positions));
          });
      ByteOutput message = new ByteOutput();

      for (int step = 1; step <= sets.length; step++) {
        int owner = (peers.getLocalTask() + step) % sets.length;
        message.clear();
        message.writeBytes(sets[owner], 0, sets[owner].length);
        message.writeByte(isLast ? 1 : 0);
        int end = codes.getStart(owner) + codes.getCodeCount(owner);
        for (int start = codes.getStart(owner); start < end; start += STEP) {
          context.checkpoint();

          BatchCodec.encode(
              stateTypes, emitResults(states, start, Math.min(end, start + STEP)), message);
        }
        peers.sendMessage(owner, getTag(Tag.STATES), message.toByteArray());
      }
    }
  }
}
