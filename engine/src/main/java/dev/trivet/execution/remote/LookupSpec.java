package dev.trivet.execution.remote;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What all tasks derive from the plan node of a remote join.
 *
 * <p>The owners run {@link #getOwnerJoin}, whose probe rows have the keys, a tag and the packed
 * pending columns. It emits the tag, the packed pending columns and the payload. For a request, the
 * tag is a key's index and the pending columns are placeholders. If whole rows must travel, the tag
 * is the task that they came from. So one hash table serves both.
 */
public final class LookupSpec {
  /** A key is stored with one word access at any byte offset, and is never negative. */
  public static final int MAX_KEY_BIT_COUNT = 56;

  /** The low bits of a pending row hold its owner, above a flag that its key is a new request. */
  final int ownerTagBitCount;

  final RowLayout pendingLayout;
  final RowLayout keyLayout;

  /** The lowest bit of a payload says whether the join emits the key's rows. */
  final RowLayout payloadLayout;

  final int[] pendingIndexes;
  final int[] keyIndexes;

  private final Routing.Lookup routing;
  private final List<Column> keyColumns;
  private final List<Field> keyFields;
  private final List<Column> joinedColumns;
  private final Join ownerJoin;

  public LookupSpec(Join join, Domains domains) {
    if (join.type().tracksRightMatches()
        || (join.type() != JoinType.INNER && !join.residual().equals(Constant.TRUE))) {
      throw new IllegalArgumentException(
          "join %d of type %s cannot be a remote lookup".formatted(join.id(), join.type()));
    }
    routing = (Routing.Lookup) ((Exchange) join.left()).routing();
    List<Column> probeColumns = join.left().outputs();
    List<Column> usedColumns =
        Stream.concat(join.outputs().stream(), Expressions.findColumns(join.residual()).stream())
            .distinct()
            .toList();
    List<Column> pendingColumns = probeColumns.stream().filter(usedColumns::contains).toList();
    List<Column> payloadColumns =
        Stream.concat(join.right().outputs().stream(), Stream.ofNullable(join.mark()))
            .filter(usedColumns::contains)
            .toList();
    joinedColumns = Stream.concat(pendingColumns.stream(), payloadColumns.stream()).toList();
    keyColumns = join.keys().stream().map(JoinKey::left).distinct().toList();
    keyIndexes = Column.findIndexes(keyColumns, probeColumns);
    keyFields = selectFields(join.left(), keyColumns, domains);
    keyLayout = new RowLayout(keyFields);
    pendingIndexes = Column.findIndexes(pendingColumns, probeColumns);
    ownerTagBitCount = getOwnerTagBitCount(routing.hash().taskCount());
    pendingLayout =
        new RowLayout(selectFields(join.left(), pendingColumns, domains), ownerTagBitCount);
    ownerJoin = createOwnerJoin(join, payloadColumns);
    payloadLayout = new RowLayout(selectFields(ownerJoin, payloadColumns, domains), 1);
  }

  public static int getOwnerTagBitCount(int taskCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(taskCount - 1) + 1;
  }

  /** Returns the number of keys for one owner at which a window is sent. */
  public static int getMaxRequestKeyCount(int batchRowCount) {
    return (int) Math.min(8L * batchRowCount, KeySetCodec.MAX_KEY_COUNT / 2);
  }

  /** Returns whether requests and replies can hold this join's keys and payloads. */
  public boolean supportsRequests(int taskCount) {
    return keyLayout.getStringCount() == 0
        && keyLayout.getBitCount() <= MAX_KEY_BIT_COUNT
        && payloadLayout.getStringCount() == 0
        && getOwnerTagBitCount(taskCount) <= ownerTagBitCount;
  }

  public Routing.Lookup getRouting() {
    return routing;
  }

  public Join getOwnerJoin() {
    return ownerJoin;
  }

  public List<Field> getKeyFields() {
    return keyFields;
  }

  /** Returns the indexes of the partitioning keys among the keys, and in an owner's probe rows. */
  public int[] getRoutingIndexes() {
    return Column.findIndexes(routing.hash().keys(), keyColumns);
  }

  /** Returns the columns that {@link JoinedRowUnpacker} emits. They include the residual's. */
  public List<Column> getJoinedColumns() {
    return joinedColumns;
  }

  int getPackedPendingColumnCount() {
    return pendingLayout.getWordCount() + pendingLayout.getStringCount();
  }

  private Join createOwnerJoin(Join join, List<Column> payloadColumns) {
    List<Field> fields = new ArrayList<>(keyFields);
    fields.add(new Field(DataType.BIGINT, Domain.ofRange(false, 0, KeySetCodec.MAX_KEY_COUNT - 1)));
    List<DataType> packedTypes = pendingLayout.getPackedTypes();
    for (int index = 0; index < packedTypes.size(); index++) {
      fields.add(new Field(packedTypes.get(index), getPackedDomain(index)));
    }
    List<Column> columns = new ArrayList<>(keyColumns);
    for (Field field : fields.subList(keyColumns.size(), fields.size())) {
      columns.add(new Column(Integer.MAX_VALUE - columns.size(), "packed", field.type()));
    }
    // The leaf is never run. It only declares the columns and their domains.
    PlanNode probe = new ReadOutput(0, columns, fields.stream().map(Field::domain).toList());
    return new Join(
        join.id(),
        join.type(),
        probe,
        join.right(),
        join.keys(),
        Constant.TRUE,
        Stream.concat(columns.stream().skip(keyColumns.size()), payloadColumns.stream()).toList(),
        join.mark(),
        join.runtimeFilters(),
        join.maxResidentBytes());
  }

  private Domain getPackedDomain(int index) {
    if (index >= pendingLayout.getWordCount()) {
      return Domain.ANY;
    }
    int bitCount = pendingLayout.getWordBits(index);
    return bitCount == Long.SIZE
        ? Domain.ANY.withNullable(false)
        : Domain.ofRange(false, 0, (1L << bitCount) - 1);
  }

  private static List<Field> selectFields(PlanNode node, List<Column> columns, Domains domains) {
    List<Field> fields = domains.deriveFields(node);
    return columns.stream().map(column -> fields.get(column.findIndex(node.outputs()))).toList();
  }
}
