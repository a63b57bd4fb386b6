package dev.trivet.loader;

import static dev.hardwood.internal.thrift.ThriftCompactReader.fieldId;
import static dev.hardwood.internal.thrift.ThriftCompactReader.fieldType;

import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet column, with what the footer says about it and Hardwood's schema omits.
 *
 * @param annotated whether the footer gives a logical type, even one that Hardwood ignores
 * @param julianCalendar whether the writer counted old dates in the Julian calendar
 * @param durationUnit the unit of the integers, if they are Arrow durations
 * @param isPeriod whether the integers are pandas periods
 * @param timeZone the zone in which the writer showed the instants, unless that is UTC
 */
record ParquetColumn(
    ColumnSchema schema,
    @Nullable LogicalType logicalType,
    boolean annotated,
    boolean julianCalendar,
    @Nullable TimeUnit durationUnit,
    boolean isPeriod,
    @Nullable String timeZone)
    implements ParquetFile.Field {
  /** The Thrift field identifiers of FileMetaData.schema and of a SchemaElement's annotations. */
  private static final int SCHEMA_FIELD_ID = 2;

  private static final int CONVERTED_TYPE_FIELD_ID = 6;
  private static final int LOGICAL_TYPE_FIELD_ID = 10;

  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = 8;

  private static final String SPARK_PREFIX = "org.apache.spark.";

  static List<ParquetColumn> readAll(Path path, ParquetFileReader reader) throws IOException {
    BitSet annotatedElements = findAnnotatedElements(readFooter(path));
    List<SchemaElement> elements = reader.getFileMetaData().schema();
    Map<String, String> metadata = reader.getFileMetaData().keyValueMetadata();
    Map<String, TimeUnit> durationUnits = DataFrameMetadata.findDurationUnits(metadata);
    Set<String> periodColumns = DataFrameMetadata.findPeriodColumns(metadata);
    Map<String, String> timeZones = DataFrameMetadata.findTimeZones(metadata);
    List<ParquetColumn> columns = new ArrayList<>();
    for (int index = 1; index < elements.size(); index++) {
      if (elements.get(index).isPrimitive()) {
        ColumnSchema schema = reader.getFileSchema().getColumn(columns.size());

        String name = schema.fieldPath().toString();
        boolean isInteger =
            schema.type() == PhysicalType.INT64
                && !(schema.logicalType() instanceof LogicalType.TimestampType);
        columns.add(
            new ParquetColumn(
                schema,
                schema.logicalType(),
                annotatedElements.get(index),
                usesJulianCalendar(metadata, schema.type()),
                isInteger ? durationUnits.get(name) : null,
                isInteger && periodColumns.contains(name),
                timeZones.get(name)));
      }
    }
    return columns;
  }

  String getName() {
    return schema.fieldPath().toString();
  }

  /** Returns whether Hardwood gives the values as bytes. It widens a FLOAT16 to a float. */
  boolean isBinary() {
    return switch (schema.type()) {
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          !(logicalType instanceof LogicalType.Float16Type);
      default -> false;
    };
  }

  /** Spark used that calendar before 3.0, for INT96 before 3.1, and still does on request. */
  private static boolean usesJulianCalendar(Map<String, String> metadata, PhysicalType type) {
    boolean isInt96 = type == PhysicalType.INT96;
    String version = metadata.get(SPARK_PREFIX + "version");
    return metadata.containsKey(SPARK_PREFIX + (isInt96 ? "legacyINT96" : "legacyDateTime"))
        || (version == null
            ? metadata.containsKey(SPARK_PREFIX + "sql.parquet.row.metadata")
            : version.matches(isInt96 ? "([12]|3\\.0)\\..*" : "[12]\\..*"))
        || "false".equals(metadata.get("writer.date.proleptic"));
  }

  private static ByteBuffer readFooter(Path path) throws IOException {
    try (ParquetInput file = new ParquetInput(path)) {
      long trailerOffset = file.length() - TRAILER_BYTES;
      int length = Integer.reverseBytes(file.readRange(trailerOffset, Integer.BYTES).getInt());
      return file.readRange(trailerOffset - length, length);
    }
  }

  private static BitSet findAnnotatedElements(ByteBuffer footerBytes) {
    ThriftCompactReader footer = new ThriftCompactReader(footerBytes);
    for (int field = footer.readFieldHeader();
        fieldId(field) != SCHEMA_FIELD_ID;
        field = footer.readFieldHeader()) {
      footer.skipField(fieldType(field));
    }
    int elementCount = ThriftCompactReader.listSize(footer.readListHeader());
    // Field identifiers are stored as differences, which start from 0 in each element.
    ThriftCompactReader elements = new ThriftCompactReader(footer.readSlice(footer.remaining()));
    BitSet annotated = new BitSet();
    for (int index = 0; index < elementCount; index++) {
      for (int field; (field = elements.readFieldHeader()) != ThriftCompactReader.STOP_FIELD; ) {
        if (fieldId(field) == LOGICAL_TYPE_FIELD_ID || fieldId(field) == CONVERTED_TYPE_FIELD_ID) {
          annotated.set(index);
        }
        elements.skipField(fieldType(field));
      }
    }
    return annotated;
  }
}
