package dev.trivet.catalog.raft;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.raft.CatalogEntry.Outcome;
import dev.trivet.catalog.raft.CatalogEntry.Part;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * All that Raft replicates: the catalog, and the outcomes that make a repeated entry harmless.
 *
 * @param outcomes those of the most recent versions, oldest first
 * @param partsByLoadId the changes of each {@link Part} of the unfinished multipart commits
 */
record CatalogImage(
    CatalogState state, List<Outcome> outcomes, Map<Long, List<List<Change>>> partsByLoadId) {
  static final CatalogImage EMPTY = new CatalogImage(CatalogState.EMPTY, List.of(), Map.of());
  static final int MAX_OUTCOME_COUNT = 4096;

  CatalogImage {
    // Snapshots of formats 1 to 6 have none.
    partsByLoadId = Objects.requireNonNullElse(partsByLoadId, Map.of());
  }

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
    Map<Long, List<List<Change>>> parts = new HashMap<>(partsByLoadId);
    try {
      return appendOutcome(
          state.applyEntry(entry.idOffset(), entry.clockMicros(), assembleChanges(entry, parts)),
          parts,
          new Outcome(entry.requestId(), version, null, ""));
    } catch (RuntimeException e) {
      // A rejection is recorded too, or a delayed copy could succeed after the client saw it fail.
      TrivetException error = TrivetException.from(e);
      return appendOutcome(
          state.applyEntry(entry.idOffset(), entry.clockMicros(), List.of()),
          parts,
          new Outcome(entry.requestId(), version, error.getSqlState(), error.getMessage()));
    }
  }

  /** Returns the changes that take effect with {@code entry}, and updates {@code parts}. */
  private List<Change> assembleChanges(CatalogEntry entry, Map<Long, List<List<Change>>> parts) {
    Part part = entry.part();
    if (part == null) {
      return entry.changes();
    }
    List<List<Change>> received = new ArrayList<>(parts.getOrDefault(part.loadId(), List.of()));
    parts.remove(part.loadId());
    if (received.size() != part.index() || !state.runningLoads().containsKey(part.loadId())) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "the commit was aborted before part %d of %d, while its coordinator was unreachable"
              .formatted(part.index() + 1, part.partCount()));
    }
    received.add(entry.changes());
    if (part.isLast()) {
      return received.stream().flatMap(List::stream).toList();
    }
    parts.put(part.loadId(), received);
    return List.of();
  }

  private Transition appendOutcome(
      CatalogState newState, Map<Long, List<List<Change>>> parts, Outcome outcome) {
    parts.keySet().retainAll(newState.runningLoads().keySet());
    int firstKept = outcomes.size() < MAX_OUTCOME_COUNT ? 0 : 1;
    List<Outcome> newOutcomes = new ArrayList<>(outcomes.subList(firstKept, outcomes.size()));
    newOutcomes.add(outcome);
    return new Transition(new CatalogImage(newState, newOutcomes, parts), outcome);
  }
}
