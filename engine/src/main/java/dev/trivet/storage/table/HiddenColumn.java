package dev.trivet.storage.table;

import dev.trivet.columnar.DataType;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The BIGINT columns that a scan can read after those of the table. All but the first two form a
 * row's <em>address</em>, which is valid until its load is compacted.
 */
public enum HiddenColumn {
  /** The id of the first load that has the row's load label, or 0. */
  LABEL_ID,
  /** The id of the load that inserted the row or last updated it. Compaction preserves it. */
  ORIGIN_ID,
  /** The key by which {@link Deletions#LAYOUT} hashes to the row's bucket. */
  SECTION_KEY,
  LOAD_ID,
  /** The index of the row's word in its section's bitmap. Each page starts at a multiple of 32. */
  WORD_INDEX,
  /** That word with only the row's bit set. */
  ROW_BITS;

  public static final int COUNT = values().length;

  /** The count of the columns that precede the address, and that a merged load stores. */
  public static final int STORED_COUNT = 2;

  /** Returns {@code layout} with the first {@code count} hidden columns appended. */
  public static TableLayout extendLayout(TableLayout layout, int count) {
    return layout.withColumns(
        Stream.concat(
                layout.columns().stream(),
                Arrays.stream(values()).limit(count).map(HiddenColumn::getLayout))
            .toList());
  }

  public TableLayout.ColumnLayout getLayout() {
    return new TableLayout.ColumnLayout(name().toLowerCase(Locale.ROOT), DataType.BIGINT, true);
  }
}
