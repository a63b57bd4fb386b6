package dev.trivet.execution.remote;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.encoding.BitRowCodec;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.JoinSpec;
import dev.trivet.execution.join.SplitLookup;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.Routing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What all tasks derive from the plan node of a remote join. */
public final class LookupSpec {
  /** A key is read with one word access, and is never negative. */
  public static final int MAX_KEY_BIT_COUNT = 56;

  /** Saving fewer bits for each key does not repay the two passes of a sparse reply. */
  private static final int MIN_SAVED_BIT_COUNT = 4;

  private static final Column ORIGIN_TASK =
      new Column(Integer.MAX_VALUE, "origin_task", DataType.BIGINT);

  /** The join as the senders complete it. */
  final JoinSpec joinSpec;

  final boolean keepsUnmatchedRows;
  final int probeColumnCount;
  final BitRowCodec buildRowCodec;

  /** The indexes of the keys among the probe columns, and of the others. */
  final int[] keyIndexes;

  final int[] otherIndexes;
  final RowLayout keyLayout;

  /** A pending row has its packed keys in the low bits, and then the other probe columns. */
  final RowLayout pendingLayout;

  private final Routing.Lookup routing;
  private final Join ownerJoin;

  public LookupSpec(Join planned, Domains domains) {
    Join join = replaceBuildKeys(planned);
    if (join.type().tracksRightMatches()) {
      throw new IllegalArgumentException(
          "join %d of type %s cannot be a remote lookup".formatted(join.id(), join.type()));
    }
    routing = (Routing.Lookup) ((Exchange) join.left()).routing();
    List<Column> columns = join.left().outputs();
    List<Field> fields = domains.deriveFields(join.left());
    joinSpec = new JoinSpec(join, fields, domains.deriveFields(join.right()));
    keepsUnmatchedRows = join.type().keepsUnmatchedLeft();
    probeColumnCount = columns.size();
    buildRowCodec = SplitLookup.createCodec(joinSpec);
    List<Column> keys = join.keys().stream().map(JoinKey::left).distinct().toList();
    keyIndexes = Column.findIndexes(keys, columns);
    otherIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> !keys.contains(columns.get(index)))
            .toArray();
    keyLayout = new RowLayout(selectFields(fields, keyIndexes));
    pendingLayout =
        new RowLayout(
            selectFields(fields, otherIndexes), Math.min(keyLayout.getBitCount(), Long.SIZE));
    ownerJoin = createOwnerJoin(join, fields);
  }

  /** Returns whether the two columns of a key have the same bits in each row of a join. */
  public static boolean canReplaceBuildKey(JoinType type, Column probeKey, Column buildKey) {
    return type == JoinType.INNER
        && probeKey.type().isOrderedLong()
        && probeKey.type().equals(buildKey.type());
  }

  /** Returns whether a reply omits the rows of the keys that have no match. */
  public static boolean usesSparseReply(double rowBitCount, double matchFraction) {
    return rowBitCount * (1 - matchFraction) >= MIN_SAVED_BIT_COUNT;
  }

  /** Returns the number of rows for one owner at which their keys are sent. */
  public static int getMaxRequestKeyCount(int batchRowCount) {
    return (int) Math.min(8L * batchRowCount, KeySetCodec.MAX_KEY_COUNT / 2);
  }

  /** Returns whether a request can hold this join's keys, and {@code side} can answer it. */
  public boolean supportsRequests(BuildSide side) {
    return keyLayout.getStringCount() == 0
        && keyLayout.getBitCount() <= MAX_KEY_BIT_COUNT
        && SplitLookup.supportsBuildSide(side);
  }

  public Routing.Lookup getRouting() {
    return routing;
  }

  /**
   * Returns the join for which the owners build their tables. Its probe rows and outputs end with
   * the task that they came from, so that whole rows can go to the owners and return.
   */
  public Join getOwnerJoin() {
    return ownerJoin;
  }

  /** Reads an inner join's build keys from its probe rows, so that no reply repeats them. */
  private static Join replaceBuildKeys(Join join) {
    Map<Column, Column> probeKeys = new HashMap<>();
    for (JoinKey key : join.keys()) {
      if (canReplaceBuildKey(join.type(), key.left(), key.right())) {
        probeKeys.put(key.right(), key.left());
      }
    }
    return new Join(
        join.id(),
        join.type(),
        join.left(),
        join.right(),
        join.keys(),
        Expressions.substitute(join.residual(), probeKeys),
        join.outputs().stream().map(column -> probeKeys.getOrDefault(column, column)).toList(),
        join.mark(),
        join.runtimeFilters(),
        join.maxResidentBytes());
  }

  private static Join createOwnerJoin(Join join, List<Field> probeFields) {
    // The leaf is never run. It only declares the columns and their domains.
    PlanNode probe =
        new ReadOutput(
            0,
            appendElement(join.left().outputs(), ORIGIN_TASK),
            appendElement(
                probeFields.stream().map(Field::domain).toList(),
                Domain.ofRange(false, 0, Character.MAX_VALUE)));
    return new Join(
        join.id(),
        join.type(),
        probe,
        join.right(),
        join.keys(),
        join.residual(),
        appendElement(join.outputs(), ORIGIN_TASK),
        join.mark(),
        join.runtimeFilters(),
        join.maxResidentBytes());
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static List<Field> selectFields(List<Field> fields, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(fields::get).toList();
  }
}
