package dev.trivet.execution.join;

import dev.trivet.plan.Column;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The origin of each of a list of columns of a join. A column with neither index is the mark. */
final class ColumnSources {
  final List<Column> columns;

  /** Each column's index in a probe batch, or -1. */
  final int[] probeIndexes;

  /** Each column's index in a build row's payload, or -1. */
  final int[] payloadIndexes;

  /** The indexes of the columns, in the order of the strings of a build row. */
  final int[] readOrder;

  final boolean readsPayload;

  ColumnSources(List<Column> columns, List<Column> probeColumns, List<Column> payloadColumns) {
    this.columns = columns;
    probeIndexes = columns.stream().mapToInt(probeColumns::indexOf).toArray();
    payloadIndexes = columns.stream().mapToInt(payloadColumns::indexOf).toArray();
    readOrder =
        IntStream.range(0, columns.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> payloadIndexes[i]))
            .mapToInt(Integer::intValue)
            .toArray();
    readsPayload = Arrays.stream(payloadIndexes).anyMatch(index -> index >= 0);
  }
}
