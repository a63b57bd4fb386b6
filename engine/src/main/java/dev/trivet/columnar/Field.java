package dev.trivet.columnar;

import java.util.List;

/** What an operator knows about one of its input columns. */
public record Field(DataType type, Domain domain) {
  public static List<DataType> getTypes(List<Field> fields) {
    return fields.stream().map(Field::type).toList();
  }
}
