package dev.trivet.loader;

import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactReader.FieldHeader;
import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet column, with what the footer says about it and Hardwood's schema omits.
 *
 * @param annotated whether the footer gives a logical type, even one that Hardwood does not know
 * @param julianCalendar whether the writer counted old dates in the Julian calendar
 */
record ParquetColumn(
    ColumnSchema schema,
    @Nullable LogicalType logicalType,
    boolean annotated,
    boolean julianCalendar) {
  /** The Thrift field identifiers of FileMetaData.schema and SchemaElement.logicalType. */
  private static final int SCHEMA_FIELD_ID = 2;

  private static final int LOGICAL_TYPE_FIELD_ID = 10;

  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = 8;

  private static final String SPARK_PREFIX = "org.apache.spark.";

  static List<ParquetColumn> readAll(Path path, ParquetFileReader reader) throws IOException {
    BitSet annotatedElements = findAnnotatedElements(new ThriftCompactReader(readFooter(path)));
    List<SchemaElement> elements = reader.getFileMetaData().schema();
    List<ParquetColumn> columns = new ArrayList<>();
    for (int index = 1; index < elements.size(); index++) {
      if (elements.get(index).isPrimitive()) {
        ColumnSchema schema = reader.getFileSchema().getColumn(columns.size());
        // parquet-java writes an interval with the logical type of a column of NULLs.
        boolean isInterval = elements.get(index).convertedType() == ConvertedType.INTERVAL;
        columns.add(
            new ParquetColumn(
                schema,
                isInterval ? new LogicalType.IntervalType() : schema.logicalType(),
                annotatedElements.get(index) || elements.get(index).convertedType() != null,
                usesJulianCalendar(reader.getFileMetaData().keyValueMetadata(), schema.type())));
      }
    }
    return columns;
  }

  String getName() {
    return schema.fieldPath().toString();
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
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(file.length() - TRAILER_BYTES);
      byte[] footer = new byte[Integer.reverseBytes(file.readInt())];
      file.seek(file.length() - TRAILER_BYTES - footer.length);
      file.readFully(footer);
      return ByteBuffer.wrap(footer);
    }
  }

  private static BitSet findAnnotatedElements(ThriftCompactReader footer) throws IOException {
    for (FieldHeader field = footer.readFieldHeader();
        field.fieldId() != SCHEMA_FIELD_ID;
        field = footer.readFieldHeader()) {
      footer.skipField(field.type());
    }
    BitSet annotated = new BitSet();
    int elementCount = footer.readListHeader().size();
    for (int index = 0; index < elementCount; index++) {
      short outerFieldId = footer.pushFieldIdContext();
      for (FieldHeader field; (field = footer.readFieldHeader()) != null; ) {
        if (field.fieldId() == LOGICAL_TYPE_FIELD_ID) {
          annotated.set(index);
        }
        footer.skipField(field.type());
      }
      footer.popFieldIdContext(outerFieldId);
    }
    return annotated;
  }
}
