package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Sets of columns that equalities make equal, each in order of first mention. */
public final class ColumnClasses {
  private final List<Set<Column>> classes = new ArrayList<>();

  public void addEquality(Column left, Column right) {
    Set<Column> merged = new LinkedHashSet<>(getEqualColumns(left));
    merged.addAll(getEqualColumns(right));
    classes.removeIf(members -> members.contains(left) || members.contains(right));
    classes.add(merged);
  }

  /** Returns the columns that equal {@code column}, itself included. */
  public Set<Column> getEqualColumns(Column column) {
    for (Set<Column> members : classes) {
      if (members.contains(column)) {
        return members;
      }
    }
    return Set.of(column);
  }

  public List<Set<Column>> getClasses() {
    return classes;
  }
}
