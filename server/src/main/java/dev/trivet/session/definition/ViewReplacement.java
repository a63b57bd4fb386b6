package dev.trivet.session.definition;

import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import java.util.List;

/**
 * Keeps CREATE OR REPLACE VIEW from changing the meaning of the views that read {@code previous}.
 */
record ViewReplacement(DefinitionContext context, View previous) {
  /**
   * Checks that the new columns only extend the previous ones, and hides the added ones from
   * readers.
   */
  void prepareReplacement(Transaction transaction, List<String> names, List<DataType> types) {
    // A view that no longer binds has only its names, and may get any types.
    List<DataType> previousTypes = context.findViewTypes(previous).orElse(null);
    int previousCount =
        previousTypes == null ? previous.columnNames().size() : previousTypes.size();
    if (types.size() < previousCount) {
      throw createError("cannot drop columns from view");
    }
    for (int index = 0; index < Math.min(previousCount, previous.columnNames().size()); index++) {
      String name = previous.columnNames().get(index);
      if (!Identifiers.truncateName(name).equals(Identifiers.truncateName(names.get(index)))) {
        throw createError(
            "cannot change name of view column \"%s\" to \"%s\"".formatted(name, names.get(index)));
      }
      if (previousTypes != null && !previousTypes.get(index).equals(types.get(index))) {
        throw createError(
            "cannot change data type of view column \"%s\" from %s to %s"
                .formatted(name, previousTypes.get(index), types.get(index)));
      }
    }
    if (types.size() > previousCount) {
      transaction
          .getObjectChanges()
          .editObjects(List.of(new ObjectEdit.PinColumns(previous.id(), previousCount)));
    }
  }

  private static TrivetException createError(String message) {
    return new TrivetException(SqlState.INVALID_TABLE_DEFINITION, message);
  }
}
