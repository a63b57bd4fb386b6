package dev.trivet.loader;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads what pandas and Arrow store only in the key-value metadata of a Parquet footer. */
final class DataFrameMetadata {
  /** Python's JSON has NaN and Infinity. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  /** In the order of Arrow's {@code TimeUnit}. */
  private static final List<TimeUnit> UNITS =
      List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

  /** Starts an Arrow IPC message, and is followed by the message's length. */
  private static final int CONTINUATION_MARKER = -1;

  private DataFrameMetadata() {}

  /** As in pyarrow, a range of another length, such as a whole dataset's, does not count. */
  static Optional<RangeIndex> findNamedIndex(Map<String, String> metadata, long rowCount) {
    for (JsonNode index : readPandasField(metadata, "index_columns")) {
      if (index.path("kind").asString("").equals("range") && index.hasNonNull("name")) {
        long start = index.path("start").asLong();
        long step = index.path("step").asLong();
        if (Math.ceilDiv(index.path("stop").asLong() - start, step) == rowCount) {
          return Optional.of(new RangeIndex(index.path("name").asString(), start, step));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the columns whose integers count months, weeks or other periods since 1970. */
  static Set<String> findPeriodColumns(Map<String, String> metadata) {
    return readPandasField(metadata, "columns")
        .valueStream()
        .filter(column -> column.path("numpy_type").asString("").startsWith("period["))
        .map(column -> column.path("field_name").asString(""))
        .collect(Collectors.toSet());
  }

  /** Returns the unit of each column whose integers are durations. */
  static Map<String, TimeUnit> findDurationUnits(Map<String, String> metadata) {
    Map<String, TimeUnit> units = new HashMap<>();
    ByteBuffer message =
        ByteBuffer.wrap(Base64.getDecoder().decode(metadata.getOrDefault("ARROW:schema", "")))
            .order(ByteOrder.LITTLE_ENDIAN);
    // Writers that predate the marker could not store a duration in Parquet.
    if (!message.hasRemaining() || message.getInt() != CONTINUATION_MARKER) {
      return units;
    }
    Schema schema = new Schema();
    Message.getRootAsMessage(message.position(2 * Integer.BYTES)).header(schema);
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Duration) {
        units.put(field.name(), UNITS.get(((Duration) field.type(new Duration())).unit()));
      }
    }
    return units;
  }

  private static JsonNode readPandasField(Map<String, String> metadata, String fieldName) {
    return MAPPER.readTree(metadata.getOrDefault("pandas", "{}")).path(fieldName);
  }
}
