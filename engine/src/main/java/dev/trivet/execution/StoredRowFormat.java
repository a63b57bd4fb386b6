package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.RowUnpacker;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How rows are stored. A block encodes longs compactly, but strings only if {@code layout} packs
 * them.
 */
public record StoredRowFormat(List<DataType> rowTypes, @Nullable RowLayout layout) {
  public static StoredRowFormat ofTypes(List<DataType> types) {
    return new StoredRowFormat(types, null);
  }

  public static StoredRowFormat ofFields(List<Field> fields) {
    boolean packsStrings =
        fields.stream().anyMatch(field -> field.type().isString() && RowLayout.isPacked(field));
    return new StoredRowFormat(Field.getTypes(fields), packsStrings ? new RowLayout(fields) : null);
  }

  /** {@code domains} is empty, or has an element for each of {@code types}. */
  public static StoredRowFormat ofDomains(List<DataType> types, List<Domain> domains) {
    return domains.isEmpty()
        ? ofTypes(types)
        : ofFields(
            IntStream.range(0, types.size())
                .mapToObj(index -> new Field(types.get(index), domains.get(index)))
                .toList());
  }

  public List<DataType> getStoredTypes() {
    return layout == null ? rowTypes : layout.getPackedTypes();
  }

  public SpillFile createSpillFile(OperatorContext context, boolean isResident) {
    SpillFile file = context.createSpillFile(getStoredTypes(), isResident);
    return layout == null ? file : new PackedSpillFile(this, file);
  }

  public BatchSink packRows(BatchSink sink) {
    if (layout == null) {
      return sink;
    }
    RowPacker packer = new RowPacker(layout);
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        sink.accept(packer.pack(batch));
      }

      @Override
      public void finish() {
        sink.finish();
      }
    };
  }

  /** Like those of {@code reader}, the batches own their arrays. */
  public BatchReader unpackRows(BatchReader reader) {
    RowLayout packedLayout = layout;
    if (packedLayout == null) {
      return reader;
    }
    return new BatchReader() {
      @Override
      public @Nullable Batch read() {
        Batch packed = reader.read();
        return packed == null ? null : new RowUnpacker(packedLayout).unpack(packed);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }
}
