package dev.trivet.catalog.raft;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.CatalogEntry.Outcome;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayList;
import java.util.List;

/**
 * All that Raft replicates: the catalog, and the outcomes that make a repeated entry harmless.
 *
 * @param outcomes those of the most recent versions, oldest first
 */
record CatalogImage(CatalogState state, List<Outcome> outcomes) {
  static final CatalogImage EMPTY = new CatalogImage(CatalogState.EMPTY, List.of());
  static final int MAX_OUTCOME_COUNT = 4096;

  /** The image after an entry, and the entry's outcome. */
  record Transition(CatalogImage image, Outcome outcome) {}

  Transition applyEntry(CatalogEntry entry) {
    for (Outcome outcome : outcomes) {
      if (outcome.requestId().equals(entry.requestId())) {
        return new Transition(this, outcome);
      }
    }
    if (state.version() - entry.baseVersion() > MAX_OUTCOME_COUNT) {
      // An earlier copy may have been applied and its outcome forgotten.
      String message =
          "the catalog entry was delayed by more than " + MAX_OUTCOME_COUNT + " others";
      return new Transition(
          this,
          new Outcome(
              entry.requestId(),
              state.version(),
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              message));
    }
    long version = state.version() + 1;
    try {
      return appendOutcome(
          state.applyEntry(entry.idOffset(), entry.clockMicros(), entry.changes()),
          new Outcome(entry.requestId(), version, null, ""));
    } catch (RuntimeException e) {
      // A rejection is recorded too, or a delayed copy could succeed after the client saw it fail.
      TrivetException error = TrivetException.from(e);
      return appendOutcome(
          state.applyEntry(entry.idOffset(), entry.clockMicros(), List.of()),
          new Outcome(entry.requestId(), version, error.getSqlState(), error.getMessage()));
    }
  }

  private Transition appendOutcome(CatalogState newState, Outcome outcome) {
    int firstKept = outcomes.size() < MAX_OUTCOME_COUNT ? 0 : 1;
    List<Outcome> newOutcomes = new ArrayList<>(outcomes.subList(firstKept, outcomes.size()));
    newOutcomes.add(outcome);
    return new Transition(new CatalogImage(newState, newOutcomes), outcome);
  }
}
