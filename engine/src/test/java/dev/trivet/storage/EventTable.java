package dev.trivet.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import java.util.List;
import java.util.SplittableRandom;

/** A table with one column for each kind of chunk. */
public final class EventTable {
  public static final int ID = 0;
  public static final int DAY = 1;
  public static final int ITEM = 2;

  /** {@code 16 * ITEM} plus a number below 16, or NULL. */
  public static final int VARIANT = 3;

  public static final int COLOR = 4;
  public static final int CODE = 5;
  static final int DAY_COUNT = 100;
  public static final TableLayout LAYOUT = createLayout(Distribution.HASH);

  private static final List<String> COLORS = List.of("red", "green", "");

  private EventTable() {}

  public static TableLayout createLayout(Distribution distribution) {
    return TableLayout.of(
        List.of(
            new ColumnLayout("id", DataType.BIGINT, true),
            new ColumnLayout("day", DataType.DATE, true),
            new ColumnLayout("item", DataType.INTEGER, true),
            new ColumnLayout("variant", DataType.BIGINT, false),
            new ColumnLayout("color", DataType.TEXT, false),
            new ColumnLayout("code", DataType.TEXT, true)),
        distribution,
        distribution == Distribution.HASH ? List.of(ID) : List.of());
  }

  /** Returns the rows with identifiers from {@code firstId}. A tenth have item 0. */
  public static Batch createRows(long firstId, int rowCount) {
    SplittableRandom random = new SplittableRandom(firstId);
    BatchBuilder rows = new BatchBuilder(LAYOUT.getTypes());
    for (int row = 0; row < rowCount; row++) {
      long item = random.nextInt(10) == 0 ? 0 : random.nextInt(5000);
      ((LongVectorBuilder) rows.getColumn(ID)).append(firstId + row);
      ((LongVectorBuilder) rows.getColumn(DAY)).append(random.nextInt(DAY_COUNT));
      ((LongVectorBuilder) rows.getColumn(ITEM)).append(item);
      if (random.nextInt(20) == 0) {
        rows.getColumn(VARIANT).appendNull();
        rows.getColumn(COLOR).appendNull();
      } else {
        ((LongVectorBuilder) rows.getColumn(VARIANT)).append(16 * item + random.nextInt(16));
        appendText(rows, COLOR, COLORS.get(random.nextInt(COLORS.size())));
      }
      appendText(rows, CODE, Integer.toHexString(random.nextInt()));
      rows.endRow();
    }
    return rows.build();
  }

  private static void appendText(BatchBuilder rows, int column, String text) {
    ((BytesVectorBuilder) rows.getColumn(column)).append(text.getBytes(UTF_8));
  }
}
