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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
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

  static Optional<RangeIndex> findNamedIndex(Map<String, String> metadata) {
    return readPandasField(metadata, "index_columns")
        .valueStream()
        .filter(
            index -> index.path("kind").asString("").equals("range") && index.hasNonNull("name"))
        .map(
            index ->
                new RangeIndex(
                    index.path("name").asString(),
                    index.path("start").asLong(),
                    index.path("stop").asLong(),
                    index.path("step").asLong()))
        .findFirst();
  }

  /** Returns the columns whose integers count months, weeks or other periods since 1970. */
  static Set<String> findPeriodColumns(Map<String, String> metadata) {
    return Stream.concat(
            readPandasField(metadata, "columns")
                .valueStream()
                .filter(column -> column.path("numpy_type").asString("").startsWith("period["))
                .map(column -> column.path("field_name").asString("")),
            readArrowFields(metadata).filter(DataFrameMetadata::isPeriod).map(Field::name))
        .collect(Collectors.toSet());
  }

  /** Returns the unit of each column whose integers are durations. */
  static Map<String, TimeUnit> findDurationUnits(Map<String, String> metadata) {
    Map<String, TimeUnit> units = new HashMap<>();
    readArrowFields(metadata)
        .filter(field -> field.typeType() == Type.Duration)
        .forEach(
            field ->
                units.put(field.name(), UNITS.get(((Duration) field.type(new Duration())).unit())));
    return units;
  }

  /** Returns the columns' time zones other than UTC. Parquet stores only instants. */
  static Map<String, String> findTimeZones(Map<String, String> metadata) {
    Map<String, String> zones = new HashMap<>();
    for (JsonNode column : readPandasField(metadata, "columns")) {
      column
          .path("metadata")
          .path("timezone")
          .stringValueOpt()
          .ifPresent(zone -> zones.put(column.path("field_name").asString(""), zone));
    }
    readArrowFields(metadata)
        .filter(field -> field.typeType() == Type.Timestamp)
        .forEach(
            field -> zones.put(field.name(), ((Timestamp) field.type(new Timestamp())).timezone()));
    zones.values().removeIf("UTC"::equalsIgnoreCase);
    return zones;
  }

  private static boolean isPeriod(Field field) {
    return IntStream.range(0, field.customMetadataLength())
        .anyMatch(index -> "pandas.period".equals(field.customMetadata(index).value()));
  }

  private static Stream<Field> readArrowFields(Map<String, String> metadata) {
    ByteBuffer message =
        ByteBuffer.wrap(Base64.getDecoder().decode(metadata.getOrDefault("ARROW:schema", "")))
            .order(ByteOrder.LITTLE_ENDIAN);
    // Writers that predate the marker could store neither durations nor periods in Parquet.
    if (!message.hasRemaining() || message.getInt() != CONTINUATION_MARKER) {
      return Stream.empty();
    }
    Schema schema = new Schema();
    Message.getRootAsMessage(message.position(2 * Integer.BYTES)).header(schema);
    return IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields);
  }

  private static JsonNode readPandasField(Map<String, String> metadata, String fieldName) {
    return MAPPER.readTree(metadata.getOrDefault("pandas", "{}")).path(fieldName);
  }
}
