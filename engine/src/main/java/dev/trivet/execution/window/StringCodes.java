package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryEncoder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Lets a window work on codes in place of the strings whose domains list their values. The lists
 * are sorted, so codes compare like their strings, and later operators get dictionaries.
 */
final class StringCodes {
  /** The window and its input with BIGINT columns for the codes. */
  final PlanNode.Window codedNode;

  final List<Field> codedFields;

  private final List<Column> outputs;
  private final Map<Column, Dictionary> dictionaries = new HashMap<>();

  StringCodes(PlanNode.Window node, List<Field> fields) {
    outputs = node.outputs();
    codedFields = new ArrayList<>(fields);
    for (int index = 0; index < fields.size(); index++) {
      Column column = outputs.get(index);
      Domain domain = fields.get(index).domain();
      List<Bytes> values = domain.values();
      List<WindowCall> readers =
          node.calls().stream().filter(call -> call.arguments().contains(column)).toList();
      if (values != null
          && column.type().isString()
          && column.type().isCanonical()
          && readers.stream().allMatch(StringCodes::copiesArgument)) {
        Dictionary dictionary = Dictionary.of(values);
        dictionaries.put(column, dictionary);
        readers.forEach(call -> dictionaries.put(call.output(), dictionary));
        codedFields.set(
            index,
            new Field(
                DataType.BIGINT, Domain.ofRange(domain.nullable(), 0, dictionary.size() - 1L)));
      }
    }
    codedNode =
        new PlanNode.Window(
            new PlanNode.Values(mapColumns(node.input().outputs()), List.of()),
            mapColumns(node.partitionKeys()),
            node.order().stream().map(key -> key.withColumn(mapColumn(key.column()))).toList(),
            node.calls().stream().map(this::mapCall).toList(),
            node.rankLimit());
  }

  /** Returns a sink of the original input rows, for an operator of {@link #codedNode}. */
  PartitionSink encodeInput(PartitionSink operator) {
    Map<Integer, Encoder> encoders = new HashMap<>();
    for (int index = 0; index < codedFields.size(); index++) {
      Dictionary dictionary = dictionaries.get(outputs.get(index));
      if (dictionary != null) {
        encoders.put(index, new Encoder(dictionary));
      }
    }
    return new MappingSink(
        operator,
        batch -> {
          Vector[] columns = Arrays.copyOf(batch.columns(), batch.columns().length, Vector[].class);
          encoders.forEach(
              (index, encoder) ->
                  columns[index] = encoder.encodeRows(columns[index], batch.rowCount()));
          return new Batch(batch.rowCount(), columns);
        });
  }

  /** Returns a sink of the rows of {@link #codedNode}, which restores their strings. */
  BatchSink decodeOutput(BatchSink downstream) {
    return new MappingSink(
        downstream,
        batch -> {
          Vector[] columns = Arrays.copyOf(batch.columns(), batch.columns().length, Vector[].class);
          dictionaries.forEach(
              (column, dictionary) -> {
                int index = column.findIndex(outputs);
                LongVector codes = (LongVector) columns[index];
                columns[index] = new DictionaryVector(codes.values(), dictionary, codes.nulls());
              });
          return new Batch(batch.rowCount(), columns);
        });
  }

  /** A third argument is a default value, which may be in no list. */
  private static boolean copiesArgument(WindowCall call) {
    return WindowFunctions.isWindowFunction(call.function()) && call.arguments().size() <= 2;
  }

  private WindowCall mapCall(WindowCall call) {
    return new WindowCall(
        mapColumn(call.output()),
        call.function(),
        mapColumns(call.arguments()),
        call.filter(),
        call.frame());
  }

  private List<Column> mapColumns(List<Column> columns) {
    return columns.stream().map(this::mapColumn).toList();
  }

  private Column mapColumn(Column column) {
    return dictionaries.containsKey(column)
        ? new Column(column.id(), column.name(), DataType.BIGINT)
        : column;
  }

  private static final class Encoder {
    private final DictionaryEncoder encoder;
    private long[] output = new long[0];

    Encoder(Dictionary dictionary) {
      encoder = new DictionaryEncoder(dictionary);
    }

    /** A NULL row's code is valid too, as a {@link DictionaryVector} requires. */
    Vector encodeRows(Vector strings, int rowCount) {
      long[] codes = encoder.encode((ByteStringVector) strings, rowCount);
      if (output.length < rowCount) {
        output = new long[rowCount];
      }
      for (int row = 0; row < rowCount; row++) {
        if (codes[row] < 0 && !strings.isNull(row)) {
          throw new IllegalStateException("a string lies outside the domain of its column");
        }
        output[row] = Math.max(0, codes[row]);
      }
      return new LongVector(output, strings.nulls());
    }
  }

  private record MappingSink(BatchSink downstream, UnaryOperator<Batch> mapper)
      implements PartitionSink {
    @Override
    public void accept(Batch batch) {
      downstream.accept(mapper.apply(batch));
    }

    @Override
    public void endPartition() {
      ((PartitionSink) downstream).endPartition();
    }

    @Override
    public void finish() {
      downstream.finish();
    }

    @Override
    public boolean needsInput() {
      return downstream.needsInput();
    }
  }
}
