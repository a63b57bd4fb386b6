package dev.trivet.plan;

import dev.trivet.columnar.DataType;

/** Hands out the column identifiers of one statement, to the binder and then the optimizer. */
public final class ColumnAllocator {
  private int nextId;

  public Column allocate(String name, DataType type) {
    return new Column(nextId++, name, type);
  }
}
