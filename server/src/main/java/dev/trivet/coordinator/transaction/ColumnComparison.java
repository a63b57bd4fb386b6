package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the column names and types of relations in two catalog states. A view stores no types.
 * It keeps them for as long as its id, and another view has the same types if it applies the same
 * text to relations with the same columns.
 */
record ColumnComparison(CatalogState firstState, CatalogState secondState) {
  private record RelationPair(long firstId, long secondId) {}

  /** Returns false unless the columns are provably equal. */
  boolean hasSameColumns(long firstId, long secondId) {
    // A chain of views can be too deep for recursion.
    Deque<RelationPair> pendingPairs = new ArrayDeque<>();
    Set<RelationPair> visitedPairs = new HashSet<>();
    pendingPairs.add(new RelationPair(firstId, secondId));
    while (!pendingPairs.isEmpty()) {
      RelationPair pair = pendingPairs.remove();
      if (!visitedPairs.add(pair)) {
        continue;
      }
      Optional<StoredRelation> first = firstState.findRelation(pair.firstId);
      Optional<StoredRelation> second = secondState.findRelation(pair.secondId);
      if (first.isEmpty()
          || second.isEmpty()
          || !compareRelations(first.get(), second.get(), pendingPairs)) {
        return false;
      }
    }
    return true;
  }

  /** Adds to {@code pendingPairs} the dependencies that must have equal columns too. */
  private static boolean compareRelations(
      StoredRelation first, StoredRelation second, Deque<RelationPair> pendingPairs) {
    if (!first.getColumnNames().equals(second.getColumnNames())) {
      return false;
    }
    if (first instanceof Table firstTable && second instanceof Table secondTable) {
      return firstTable.layout().getTypes().equals(secondTable.layout().getTypes());
    }
    if (!(first instanceof View firstView && second instanceof View secondView)) {
      return false;
    }
    if (firstView.id() == secondView.id()) {
      return true;
    }
    if (!hasSameText(firstView, secondView)) {
      return false;
    }
    for (int index = 0; index < firstView.dependencyIds().size(); index++) {
      pendingPairs.add(
          new RelationPair(
              firstView.dependencyIds().get(index), secondView.dependencyIds().get(index)));
    }
    return true;
  }

  private static boolean hasSameText(View first, View second) {
    return first.sql().equals(second.sql())
        && first.dependencies().equals(second.dependencies())
        && first.dependencyIds().size() == second.dependencyIds().size()
        && first.visibleColumnCounts().equals(second.visibleColumnCounts())
        && first.systemVersion() == second.systemVersion();
  }
}
