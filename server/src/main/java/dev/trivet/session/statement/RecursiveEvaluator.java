package dev.trivet.session.statement;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryRequest;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.planner.RecursiveTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a statement's recursive tables, with one query for each iteration, and puts their rows
 * into its plan as constants. All those queries read the statement's snapshot, and each restarts by
 * itself after a failure, since the coordinator holds its input.
 */
final class RecursiveEvaluator {
  private static final int MAX_ITERATION_COUNT = 100_000;
  private static final long MAX_BYTES = 256L << 20;

  /** A constant, with its share of a row's list, of the set of distinct rows, and of the plan. */
  private static final int BYTES_PER_VALUE = 128;

  private final QueryRequest request;
  private final BoundQuery query;
  private final Function<QueryRequest, QueryResult> runner;
  private final MemoryReservation memory;
  private final Map<Long, RecursiveTable> tables = new HashMap<>();
  private final Set<Integer> unrepeatableIds = new HashSet<>();

  /** The rows of each finished table, and the last iteration's rows of each unfinished one. */
  private final Map<Long, List<List<Expression>>> tableRows = new HashMap<>();

  private final Map<Integer, List<List<Expression>>> sharedRows = new HashMap<>();

  /** {@code memory} grows by the rows. */
  RecursiveEvaluator(
      QueryRequest request, Function<QueryRequest, QueryResult> runner, MemoryReservation memory) {
    this.request = request;
    query = request.query();
    this.runner = runner;
    this.memory = memory;
    for (RecursiveTable table : query.recursiveTables()) {
      tables.put(table.tableId(), table);
      table.findUnrepeatableInputs().forEach(shared -> unrepeatableIds.add(shared.id()));
    }
  }

  /** The request's load is that of the last query, which reads the tables' rows. */
  QueryResult runQuery() {
    request.progress().setPhase(QueryProgress.Phase.RUNNING);
    BoundQuery resolved = query.withPlan(resolvePlan(query.root()), query.resultColumns());
    return runner.apply(request.withQuery(resolved, request.progress()));
  }

  private PlanNode resolvePlan(PlanNode node) {
    if (node instanceof PlanNode.Scan scan && tables.containsKey(scan.tableId())) {
      if (!tableRows.containsKey(scan.tableId())) {
        tableRows.put(scan.tableId(), computeTable(tables.get(scan.tableId())));
      }
      return new PlanNode.Values(node.outputs(), tableRows.get(scan.tableId()));
    }
    if (node instanceof PlanNode.Shared shared && unrepeatableIds.contains(shared.id())) {
      if (!sharedRows.containsKey(shared.id())) {
        sharedRows.put(shared.id(), readRows(shared.input(), null));
      }
      return new PlanNode.Values(node.outputs(), sharedRows.get(shared.id()));
    }
    return PlanNodes.mapChildren(node, this::resolvePlan);
  }

  private List<List<Expression>> computeTable(RecursiveTable table) {
    long rowLimit = findRowLimit(table);
    Set<List<Expression>> seenKeys = table.distinct() ? new HashSet<>() : null;
    List<List<Expression>> newRows = readRows(table.anchor(), seenKeys);
    List<List<Expression>> rows = new ArrayList<>(newRows);
    for (int iteration = 0; !newRows.isEmpty() && rows.size() < rowLimit; iteration++) {
      if (iteration == MAX_ITERATION_COUNT) {
        throw new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "recursive query \"%s\" exceeds the limit of %d iterations"
                .formatted(table.name(), MAX_ITERATION_COUNT));
      }
      tableRows.put(table.tableId(), newRows);
      newRows = readRows(table.step(), seenKeys);
      rows.addAll(newRows);
    }
    return rows;
  }

  /**
   * Returns how many rows the table's readers can need, so that a LIMIT ends an endless recursion.
   */
  private long findRowLimit(RecursiveTable table) {
    Stream<PlanNode> otherTerms =
        tables.values().stream()
            .filter(other -> other.tableId() != table.tableId())
            .flatMap(other -> other.getTerms().stream());
    return findRowLimit(
        Stream.concat(Stream.of(query.root()), otherTerms).toList(),
        table.tableId(),
        PlanNode.Sort.NO_LIMIT);
  }

  private static long findRowLimit(List<PlanNode> readers, long tableId, long outputLimit) {
    long limit = 0;
    for (PlanNode reader : readers) {
      long inputLimit =
          switch (reader) {
            case PlanNode.Sort sort
                when sort.keys().isEmpty() && sort.limit() < Long.MAX_VALUE - sort.offset() ->
                sort.offset() + sort.limit();
            case PlanNode.Project _, PlanNode.Shared _ -> outputLimit;
            default -> PlanNode.Sort.NO_LIMIT;
          };
      limit =
          Math.max(
              limit,
              reader instanceof PlanNode.Scan scan && scan.tableId() == tableId
                  ? outputLimit
                  : findRowLimit(reader.children(), tableId, inputLimit));
    }
    return limit;
  }

  /** Runs {@code plan}. With {@code seenKeys}, it returns only the rows that it can add to them. */
  private List<List<Expression>> readRows(PlanNode plan, @Nullable Set<List<Expression>> seenKeys) {
    List<DataType> types = Column.getTypes(plan.outputs());
    List<List<Expression>> rows = new ArrayList<>();
    QueryRequest iteration =
        new QueryRequest(
            query.withPlan(resolvePlan(plan), plan.outputs()),
            request.snapshot(),
            request.settings(),
            request.options().withoutResultLimit(),
            request.progress(),
            null);
    try (BatchReader result = runner.apply(iteration)) {
      for (Batch batch; (batch = result.read()) != null; ) {
        TimeSlice.checkpoint();
        Batch keys = seenKeys == null ? batch : normalizeRows(types, batch);
        for (int row = 0; row < batch.rowCount(); row++) {
          if (seenKeys == null || seenKeys.add(getRow(types, keys, row))) {
            long stringBytes = BatchSizes.getStringBytes(batch, row) * (seenKeys == null ? 1 : 2);
            reserveBytes(Math.max(1L, types.size()) * BYTES_PER_VALUE + stringBytes);
            rows.add(getRow(types, batch, row));
          }
        }
      }
    }
    return rows;
  }

  private void reserveBytes(long bytes) {
    if (memory.getBytes() + bytes > MAX_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of the statement's recursive queries exceed the limit of %d bytes"
              .formatted(MAX_BYTES));
    }
    memory.resize(memory.getBytes() + bytes);
  }

  private static Batch normalizeRows(List<DataType> types, Batch batch) {
    Vector[] keys = new Vector[types.size()];
    Arrays.setAll(
        keys, index -> Keys.normalize(types.get(index), batch.getColumn(index), batch.rowCount()));
    return new Batch(batch.rowCount(), keys);
  }

  private static List<Expression> getRow(List<DataType> types, Batch batch, int row) {
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(
            index -> Constants.fromVector(types.get(index), batch.getColumn(index), row))
        .toList();
  }
}
