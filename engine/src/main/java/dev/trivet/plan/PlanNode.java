package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.columnar.Domain;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. In a {@link Fragment}, every task runs the whole tree on its own rows, and
 * rows change tasks only in an {@link Exchange}. A {@linkplain Join#isRemote remote join} is the
 * exception: its left rows stay although they pass an exchange, and its right rows move without
 * one.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface PlanNode {
  /** Returns the output columns in batch order. */
  List<Column> outputs();

  List<PlanNode> children();

  /** A node without inputs. */
  sealed interface Leaf extends PlanNode {
    @Override
    default List<PlanNode> children() {
      return List.of();
    }
  }

  /** A node with one input, whose columns it emits unless it overrides {@link #outputs}. */
  sealed interface Unary extends PlanNode {
    PlanNode input();

    @Override
    default List<Column> outputs() {
      return input().outputs();
    }

    @Override
    default List<PlanNode> children() {
      return List.of(input());
    }
  }

  /**
   * Reads the buckets that {@link TaskLayout#scanTasks} gives the task.
   *
   * @param columns the columns that the outputs and filters need
   * @param filter a predicate over {@code columns}; TRUE for none
   */
  record Scan(
      long tableId,
      String tableName,
      List<ScanColumn> columns,
      Expression filter,
      List<RuntimeFilter.Target> runtimeFilters,
      List<Column> outputs)
      implements Leaf {}

  /** Binds a plan column to a table's column, with the column's domain in the query's snapshot. */
  record ScanColumn(Column column, int storageIndex, Domain domain) {}

  /** Rows of expressions that read no column. Only task 0 emits them. */
  record Values(List<Column> outputs, List<List<Expression>> rows) implements Leaf {}

  /** Reads the task's stored output of an earlier fragment, all columns, by position. */
  record ReadOutput(int fragmentId, List<Column> outputs, List<Domain> domains) implements Leaf {}

  /** Keeps the rows for which {@code predicate} is true. */
  record Filter(PlanNode input, Expression predicate) implements Unary {}

  /** Computes one expression per output. A column passes through as its own expression. */
  record Project(PlanNode input, List<Column> outputs, List<Expression> expressions)
      implements Unary {}

  /** Emits each input row once per projection, for grouping sets and distinct aggregates. */
  record Expand(PlanNode input, List<Column> outputs, List<List<Expression>> projections)
      implements Unary {}

  /**
   * A hash join, or a nested loop if there are neither keys nor indexes. The binder puts the whole
   * condition in {@code residual}, and the optimizer extracts the keys.
   *
   * @param id unique among the query's joins and exchanges; the binder leaves it 0
   * @param residual the rest of the join condition; TRUE for none
   * @param outputs any of the columns that the join type makes visible, in any order
   * @param mark the column that a MARK join defines
   * @param maxResidentBytes the most memory for each of its hash tables. Builds run at once, so a
   *     join that is planned to spill would otherwise take the memory of one that is not.
   * @param indexes if not empty, {@code residual} is evaluated only on their candidates
   */
  record Join(
      int id,
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      Expression residual,
      List<Column> outputs,
      @Nullable Column mark,
      List<RuntimeFilter> runtimeFilters,
      long maxResidentBytes,
      List<JoinIndex> indexes)
      implements PlanNode {
    public static final long NO_MEMORY_LIMIT = Long.MAX_VALUE;

    /** Creates a join without indexes. */
    public Join(
        int id,
        JoinType type,
        PlanNode left,
        PlanNode right,
        List<JoinKey> keys,
        Expression residual,
        List<Column> outputs,
        @Nullable Column mark,
        List<RuntimeFilter> runtimeFilters,
        long maxResidentBytes) {
      this(
          id,
          type,
          left,
          right,
          keys,
          residual,
          outputs,
          mark,
          runtimeFilters,
          maxResidentBytes,
          List.of());
    }

    @Override
    public List<PlanNode> children() {
      return List.of(left, right);
    }

    /** Returns whether the left rows stay on their task, and ask the right rows' owners. */
    public boolean isRemote() {
      return left instanceof Exchange exchange && exchange.routing() instanceof Routing.Lookup;
    }

    /** Returns whether each worker builds one table from all right rows, shared by its tasks. */
    public boolean isReplicated() {
      return right instanceof Exchange exchange && exchange.routing() instanceof Routing.Broadcast;
    }
  }

  /** An equality of two key-compatible columns. If {@code nullSafe}, NULL equals NULL. */
  record JoinKey(Column left, Column right, boolean nullSafe) {}

  /**
   * Groups rows, and emits the keys and then the calls' outputs.
   *
   * @param partial whether a group may be emitted several times, because a later aggregate merges
   *     them. A final aggregate without keys emits exactly one row, on task 0.
   * @param mayBufferInput false if the input of a final aggregate is too large for radix partitions
   */
  record Aggregate(
      PlanNode input,
      List<Column> keys,
      List<AggregateCall> calls,
      boolean partial,
      boolean mayBufferInput)
      implements Unary {
    public Aggregate(
        PlanNode input, List<Column> keys, List<AggregateCall> calls, boolean partial) {
      this(input, keys, calls, partial, true);
    }

    @Override
    public List<Column> outputs() {
      return Stream.concat(keys.stream(), calls.stream().map(AggregateCall::output)).toList();
    }
  }

  /**
   * Sorts its input, and emits the input columns and then the calls' outputs.
   *
   * @param rankLimit if not null, a later filter drops the rows beyond it and no other row's result
   *     depends on them, so the window may omit any of them
   */
  record Window(
      PlanNode input,
      List<Column> partitionKeys,
      List<SortKey> order,
      List<WindowCall> calls,
      @Nullable RankLimit rankLimit)
      implements Unary {
    public Window(
        PlanNode input, List<Column> partitionKeys, List<SortKey> order, List<WindowCall> calls) {
      this(input, partitionKeys, order, calls, null);
    }

    @Override
    public List<Column> outputs() {
      return Stream.concat(input.outputs().stream(), calls.stream().map(WindowCall::output))
          .toList();
    }
  }

  /**
   * Sorts by {@code keys}, which may be empty, skips {@code offset} rows and emits up to {@code
   * limit}. In a fragment it applies to each task separately, and a limit is then only a part of
   * the same limit over the rows of all tasks.
   */
  record Sort(PlanNode input, List<SortKey> keys, long offset, long limit) implements Unary {
    public static final long NO_LIMIT = Long.MAX_VALUE;
  }

  /**
   * Emits every row whose {@code key}, an ordered long, does not follow that of the task's row
   * number {@code limit} in sort order. It may emit other rows too, and in any order. Like a
   * sort's, the limit also applies to the rows of all tasks together.
   */
  record TopFilter(PlanNode input, SortKey key, int limit) implements Unary {}

  /**
   * Drops rows that a later {@link Window} would rank beyond {@code limit}, in physical plans only.
   * It may keep some of them, and emits in any order.
   */
  record RankFilter(
      PlanNode input, List<Column> partitionKeys, List<SortKey> order, RankLimit limit)
      implements Unary {}

  /** UNION ALL. Each input's columns match {@code outputs} by position and type. */
  record Union(List<PlanNode> children, List<Column> outputs) implements PlanNode {}

  /**
   * A reference to the shared subplan {@code id}, in logical plans only. The subplan is computed
   * once, and each reference emits its rows by position as {@code outputs}. No operator above a
   * reference reads any other column of {@code input}.
   *
   * <p>The binder gives each reference an equivalent copy of the subplan, because decorrelation can
   * separate them. In the optimizer all have the same {@code input} object.
   */
  record Shared(int id, PlanNode input, List<Column> outputs) implements Unary {
    /** Creates a reference that keeps the subplan's own columns. */
    public Shared(int id, PlanNode input) {
      this(id, input, input.outputs());
    }

    /** Returns an operator with the same rows, for analyses that follow columns into the input. */
    public Project toProjection() {
      return new Project(input, outputs, List.copyOf(input.outputs()));
    }
  }

  /**
   * Runs its input once for each of the task's buckets, with scans restricted to that bucket, so
   * that co-located joins and aggregates hold one bucket at a time. The only exchanges below it are
   * the right inputs of replicated joins, which are built once and from all buckets.
   *
   * @param groupSize the most buckets that one run takes together
   */
  record PerBucket(PlanNode input, int groupSize) implements Unary {}

  /** Moves rows between tasks. {@code id} is unique among the query's joins and exchanges. */
  record Exchange(int id, PlanNode input, Routing routing) implements Unary {}
}
