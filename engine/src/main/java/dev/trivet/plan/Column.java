package dev.trivet.plan;

import dev.trivet.columnar.DataType;
import dev.trivet.io.cpu.TimeSlice;
import java.util.List;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A column of a plan, and the expression that reads it. Exactly one node of a plan defines each
 * {@code id}; {@code name} is only for display.
 */
@JsonSerialize(using = ColumnCodec.Writer.class)
@JsonDeserialize(using = ColumnCodec.Reader.class)
public record Column(int id, String name, DataType type) implements Expression {
  public static List<DataType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  /** Returns the index in {@code available} of each of {@code columns}. */
  public static int[] findIndexes(List<Column> columns, List<Column> available) {
    int[] indexes = new int[columns.size()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = columns.get(i).findIndex(available);
    }
    return indexes;
  }

  /** Returns this column's index in {@code available}, which must contain it. */
  public int findIndex(List<Column> available) {
    for (int index = 0; index < available.size(); index++) {
      if (available.get(index).id == id) {
        TimeSlice.chargeWork(index);
        return index;
      }
    }
    throw new IllegalArgumentException(this + " is not among " + available);
  }

  @Override
  public String toString() {
    return name + "#" + id;
  }
}
