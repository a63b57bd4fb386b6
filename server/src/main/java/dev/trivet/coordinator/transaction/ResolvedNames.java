package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Detects that a name which a transaction has queried leads to another relation now. It compares
 * what the committed state has in each schema that the name tries, so the transaction's own changes
 * and settings cause no conflict.
 */
final class ResolvedNames {
  private record Candidate(String schemaName, String name) {}

  /** {@code isUsable} is whether the role {@code roleId} has USAGE on the relation's schema. */
  private record Occupant(long relationId, long roleId, boolean isUsable) {
    static final Occupant NONE = new Occupant(ObjectIds.NONE, ObjectIds.NONE, false);

    boolean differsFrom(Occupant other) {
      return relationId != other.relationId
          || (roleId == other.roleId && isUsable != other.isUsable);
    }
  }

  /** By the id of the found relation. A lookup counts only once a query reads that relation. */
  private final Map<Long, Map<Candidate, Occupant>> pendingLookups = new HashMap<>();

  private final Map<Candidate, Occupant> firstReadOccupants = new HashMap<>();

  /** The keys of the relations to which another transaction's commit has redirected a name. */
  private final Set<String> redirectedKeys = new HashSet<>();

  void recordLookup(NameLookup lookup, CatalogState committedState) {
    for (String schemaName : lookup.triedSchemaNames()) {
      Candidate candidate = new Candidate(schemaName, lookup.name());
      Occupant occupant =
          committedState
              .database()
              .findSchema(schemaName)
              .map(schema -> findOccupant(lookup, schema, committedState))
              .orElse(Occupant.NONE);
      if (firstReadOccupants.getOrDefault(candidate, occupant).differsFrom(occupant)) {
        redirectedKeys.add(RelationKeys.createKey(lookup.schemaId(), lookup.name()));
      }
      pendingLookups
          .computeIfAbsent(lookup.relationId(), _ -> new HashMap<>())
          .put(candidate, occupant);
    }
  }

  /** Records a query of the relation, which may have reached it through a view. */
  void recordRead(StoredRelation committed, CatalogState committedState) {
    confirmLookups(committed.id());
    firstReadOccupants.putIfAbsent(
        new Candidate(committedState.getSchema(committed).name(), committed.name()),
        new Occupant(committed.id(), ObjectIds.NONE, true));
  }

  /** Counts the lookups that have led to {@code relationId}, which may be a dropped table. */
  void confirmLookups(long relationId) {
    pendingLookups.getOrDefault(relationId, Map.of()).forEach(firstReadOccupants::putIfAbsent);
    pendingLookups.remove(relationId);
  }

  /** Throws if a name that this transaction has queried has since led to {@code relationKey}. */
  void checkNotRedirected(String relationKey) {
    if (redirectedKeys.contains(relationKey)) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "another transaction has changed which relation the name \"%s\" denotes"
              .formatted(RelationKeys.getName(relationKey)));
    }
  }

  private static Occupant findOccupant(NameLookup lookup, Schema schema, CatalogState state) {
    return state
        .findRelation(schema.id(), lookup.name())
        .map(
            relation ->
                new Occupant(
                    relation.id(),
                    lookup.access().getRole().id(),
                    lookup.access().hasCommittedPrivilege(schema, Privilege.USAGE)))
        .orElse(Occupant.NONE);
  }
}
