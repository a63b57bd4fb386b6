package dev.trivet.plan;

import dev.trivet.columnar.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.deser.std.StdScalarDeserializer;
import tools.jackson.databind.ser.std.StdScalarSerializer;

/**
 * The columns of one message. Most of a plan's objects are repeated columns, so only the first
 * occurrence is an array of the components, and each other is the index of that first one.
 */
final class ColumnCodec {
  private final Map<Column, Integer> writtenIndexes = new HashMap<>();
  private final List<Column> readColumns = new ArrayList<>();

  private ColumnCodec() {}

  static final class Writer extends StdScalarSerializer<Column> {
    Writer() {
      super(Column.class);
    }

    @Override
    public void serialize(Column column, JsonGenerator output, SerializationContext context) {
      Map<Column, Integer> indexes = getCodec(context).writtenIndexes;
      Integer index = indexes.putIfAbsent(column, indexes.size());
      if (index != null) {
        output.writeNumber(index.intValue());
        return;
      }
      output.writeStartArray().writeNumber(column.id()).writeString(column.name());
      context.writeValue(output, column.type());
      output.writeEndArray();
    }
  }

  static final class Reader extends StdScalarDeserializer<Column> {
    Reader() {
      super(Column.class);
    }

    @Override
    public Column deserialize(JsonParser input, DeserializationContext context) {
      List<Column> columns = getCodec(context).readColumns;
      if (!input.isExpectedStartArrayToken()) {
        return columns.get(input.getIntValue());
      }
      int id = input.nextIntValue(0);
      String name = input.nextStringValue();
      input.nextToken();
      columns.add(new Column(id, name, context.readValue(input, DataType.class)));
      input.nextToken();
      return columns.getLast();
    }
  }

  private static ColumnCodec getCodec(DatabindContext context) {
    if (context.getAttribute(ColumnCodec.class) instanceof ColumnCodec codec) {
      return codec;
    }
    ColumnCodec codec = new ColumnCodec();
    context.setAttribute(ColumnCodec.class, codec);
    return codec;
  }
}
