package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyStripes;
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
import dev.trivet.plan.TaskLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What all tasks derive from the plan node of a remote join. If its build side is striped, both
 * inputs get their local key as a last column, which replaces the join keys.
 */
public final class LookupSpec {
  /** A key is read with one word access, and is never negative. */
  public static final int MAX_KEY_BIT_COUNT = 56;

  /** Saving fewer bits for each key does not repay the two passes of a sparse reply. */
  private static final int MIN_SAVED_BIT_COUNT = 4;

  private static final Column ORIGIN_TASK =
      new Column(Integer.MAX_VALUE, "origin_task", DataType.BIGINT);

  private static final JoinKey LOCAL_KEY =
      new JoinKey(
          new Column(Integer.MAX_VALUE - 1, "probe_local_key", DataType.BIGINT),
          new Column(Integer.MAX_VALUE - 2, "build_local_key", DataType.BIGINT),
          false);

  /** The join as the senders complete it. */
  final JoinSpec joinSpec;

  final boolean keepsUnmatchedRows;
  final int probeColumnCount;
  final BitRowCodec buildRowCodec;

  /** The indexes of the keys among the probe columns, and of the others that are read. */
  final int[] keyIndexes;

  final int[] otherIndexes;
  final RowLayout keyLayout;

  /** A pending row has its packed keys in the low bits, and then the other probe columns. */
  final RowLayout pendingLayout;

  private final Routing.Lookup routing;
  private final Join planned;
  private final PlanNode taggedProbe;
  private final Join ownerJoin;

  public LookupSpec(Join planned, Domains domains) {
    if (planned.type().tracksRightMatches()) {
      throw new IllegalArgumentException(
          "join %d of type %s cannot be a remote lookup".formatted(planned.id(), planned.type()));
    }
    this.planned = planned;
    routing = (Routing.Lookup) ((Exchange) planned.left()).routing();
    Join join = deriveJoin(planned.left(), /* isOwner= */ false, domains);
    List<Column> columns = join.left().outputs();
    List<Field> fields = domains.deriveFields(join.left());
    joinSpec = new JoinSpec(join, fields, domains.deriveFields(join.right()));
    keepsUnmatchedRows = join.type().keepsUnmatchedLeft();
    probeColumnCount = columns.size();
    buildRowCodec = SplitLookup.createCodec(joinSpec);
    List<Column> keys = listProbeKeys(join);
    keyIndexes = Column.findIndexes(keys, columns);
    Set<Column> others = new HashSet<>(Expressions.findColumns(join.residual()));
    others.addAll(join.outputs());
    keys.forEach(others::remove);
    otherIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> others.contains(columns.get(index)))
            .toArray();
    keyLayout = new RowLayout(selectFields(fields, keyIndexes));
    pendingLayout =
        new RowLayout(
            selectFields(fields, otherIndexes), Math.min(keyLayout.getBitCount(), Long.SIZE));
    taggedProbe =
        appendColumn(
            planned.left(), ORIGIN_TASK, Domain.ofRange(false, 0, Character.MAX_VALUE), domains);
    ownerJoin = deriveJoin(taggedProbe, /* isOwner= */ true, domains);
  }

  /** Returns whether the two columns of a key have the same bits in each row of a join. */
  public static boolean canReplaceBuildKey(JoinType type, Column probeKey, Column buildKey) {
    return type == JoinType.INNER
        && probeKey.type().isOrderedLong()
        && probeKey.type().equals(buildKey.type());
  }

  /** Returns the probe key that can replace each build key in the outputs of {@code join}. */
  public static Map<Column, Column> findProbeKeys(Join join) {
    Map<Column, Column> probeKeys = new HashMap<>();
    for (JoinKey key : join.keys()) {
      if (canReplaceBuildKey(join.type(), key.left(), key.right())) {
        probeKeys.put(key.right(), key.left());
      }
    }
    return probeKeys;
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

  /** Returns whether a pending row has all probe columns at {@code indexes}. */
  public boolean retainsColumns(int[] indexes) {
    return Arrays.stream(indexes)
        .allMatch(
            index ->
                IntStream.concat(Arrays.stream(keyIndexes), Arrays.stream(otherIndexes))
                    .anyMatch(retained -> retained == index));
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

  /** Returns a leaf with the probe columns and the task that a row came from. */
  public PlanNode getTaggedProbe() {
    return taggedProbe;
  }

  public boolean isStriped() {
    return !routing.hash().stripeDomains().isEmpty();
  }

  /** Returns one lane's mapper from the build side's rows to those of {@link #getOwnerJoin}. */
  public UnaryOperator<Batch> createBuildMapper(TaskLayout layout) {
    List<Column> keys =
        routing.hash().keys().stream()
            .map(
                probeKey ->
                    planned.keys().stream()
                        .filter(key -> key.left().equals(probeKey))
                        .findFirst()
                        .orElseThrow()
                        .right())
            .toList();
    return createMapper(Column.findIndexes(keys, planned.right().outputs()), layout);
  }

  /** Like {@link #createBuildMapper}, for the rows of {@link #getTaggedProbe}. */
  public UnaryOperator<Batch> createProbeMapper(TaskLayout layout) {
    return createMapper(getRoutingIndexes(), layout);
  }

  /** Returns the indexes of a request's keys among the probe columns of {@link #getOwnerJoin}. */
  int[] getOwnerKeyIndexes() {
    return Column.findIndexes(listProbeKeys(ownerJoin), ownerJoin.left().outputs());
  }

  /** Returns the indexes of the partitioning keys among the probe columns. */
  public int[] getRoutingIndexes() {
    return Column.findIndexes(routing.hash().keys(), planned.left().outputs());
  }

  KeyStripes createStripes(int[] indexes, TaskLayout layout, int defaultTask) {
    return new KeyStripes(routing.hash().stripeDomains(), indexes, layout.hashTasks(), defaultTask);
  }

  private UnaryOperator<Batch> createMapper(int[] indexes, TaskLayout layout) {
    return isStriped()
        ? new LocalKeyAppender(createStripes(indexes, layout, 0))::appendNullableKeys
        : UnaryOperator.identity();
  }

  /** The result reads an inner join's build keys from {@code probe}, so that no reply has them. */
  private Join deriveJoin(PlanNode probe, boolean isOwner, Domains domains) {
    List<Column> extraOutputs = isOwner ? List.of(ORIGIN_TASK) : List.of();
    Map<Column, Column> probeKeys = findProbeKeys(planned);
    Domain keyDomain = KeyStripes.getLocalKeyDomain(routing.hash().stripeDomains());
    return new Join(
        planned.id(),
        planned.type(),
        isStriped()
            ? appendColumn(probe, LOCAL_KEY.left(), keyDomain.withNullable(isOwner), domains)
            : probe,
        isStriped()
            ? appendColumn(
                planned.right(), LOCAL_KEY.right(), keyDomain.withNullable(true), domains)
            : planned.right(),
        isStriped() ? List.of(LOCAL_KEY) : planned.keys(),
        Expressions.substitute(planned.residual(), probeKeys),
        Stream.concat(planned.outputs().stream(), extraOutputs.stream())
            .map(column -> probeKeys.getOrDefault(column, column))
            .toList(),
        planned.mark(),
        planned.runtimeFilters(),
        planned.maxResidentBytes());
  }

  /** Returns a leaf that is never run. It only declares the columns and their domains. */
  private static PlanNode appendColumn(
      PlanNode node, Column column, Domain domain, Domains domains) {
    return new ReadOutput(
        0,
        Stream.concat(node.outputs().stream(), Stream.of(column)).toList(),
        Stream.concat(domains.deriveFields(node).stream().map(Field::domain), Stream.of(domain))
            .toList());
  }

  private static List<Field> selectFields(List<Field> fields, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(fields::get).toList();
  }

  private static List<Column> listProbeKeys(Join join) {
    return join.keys().stream().map(JoinKey::left).distinct().toList();
  }
}
