package dev.trivet.columnar;

import java.util.List;

/**
 * The entries of a {@link DictionaryVector}: at least one, none NULL, not necessarily distinct or
 * all in use. Unlike a vector it never changes, so consumers cache work by its identity.
 */
public record Dictionary(BytesVector entries, int size, int maxEntryBytes) {
  public Dictionary(BytesVector entries, int size) {
    this(entries, size, entries.findMaxLength(size));
  }

  public static Dictionary of(List<Bytes> values) {
    BytesVectorBuilder builder = new BytesVectorBuilder();
    for (Bytes value : values) {
      builder.append(value.data());
    }
    if (values.isEmpty()) {
      builder.append(new byte[0]);
    }
    return new Dictionary(builder.build(), builder.getRowCount());
  }
}
