package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Constraint.Enforcement;
import dev.trivet.catalog.Precondition.NoAddedRows;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.ConstraintQueries.Target;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a {@link ConstraintValidator} has validated of one table. */
final class TableValidation {
  /** VALIDATE CONSTRAINT keeps the id, and extends the constraint to more rows. */
  private record ConstraintKey(long id, Enforcement enforcement) {
    static ConstraintKey of(Constraint constraint) {
      return new ConstraintKey(constraint.id(), constraint.enforcement());
    }
  }

  /**
   * The live rows of {@code loadIds} satisfy a constraint together.
   *
   * @param watermark of the committed rows among them; null if this transaction creates the table
   */
  private record Progress(Set<Long> loadIds, @Nullable TableWatermark watermark) {
    static final Progress NONE = new Progress(Set.of(), null);

    static Progress of(Table staged, @Nullable Table committed) {
      return new Progress(
          Set.copyOf(staged.getDeletions().keySet()),
          committed == null ? null : TableWatermark.of(committed));
    }
  }

  /**
   * The loads of the table, as one constraint divides them. The <em>own</em> ones are those for
   * which this transaction answers: its staged loads, or all if it adds the constraint.
   */
  private record LoadSets(
      List<StoredLoad> ownNew,
      List<StoredLoad> ownValidated,
      List<StoredLoad> foreignNew,
      List<StoredLoad> foreignValidated) {}

  private final long tableId;
  private final Set<Long> stagedLoadIds = new HashSet<>();
  private final Set<Long> copiedLoadIds = new HashSet<>();

  /** Those that were staged since the last validation. */
  private final Set<Long> statementLoadIds = new HashSet<>();

  private final Map<ConstraintKey, Progress> progressByConstraint = new HashMap<>();

  /** By key id, the staged loads whose conflicts on that key an ON CONFLICT clause has resolved. */
  private final Map<Long, Set<Long>> arbitratedLoadIds = new HashMap<>();

  private boolean hasStagedConstraints;
  private boolean hasUnvalidatedDefinition;

  TableValidation(long tableId) {
    this.tableId = tableId;
  }

  void addLoad(long loadId, boolean isCopy) {
    stagedLoadIds.add(loadId);
    statementLoadIds.add(loadId);
    if (isCopy) {
      copiedLoadIds.add(loadId);
    }
  }

  void recordArbiter(Constraint key) {
    arbitratedLoadIds.computeIfAbsent(key.id(), _ -> new HashSet<>()).addAll(statementLoadIds);
  }

  void recordRedefinition() {
    hasStagedConstraints = true;
    hasUnvalidatedDefinition = true;
  }

  void acceptRestoredRows(Table table) {
    hasStagedConstraints = true;
    recordProgress(table.getConstraints().entries(), Progress.of(table, null));
  }

  boolean hasConstraints(CatalogState committed) {
    return hasStagedConstraints
        || committed
            .findRetainedTable(tableId)
            .filter(table -> table.getConstraints().hasEnforcedEntry())
            .isPresent();
  }

  /** See {@link ConstraintValidator#validateRows}. */
  Optional<NoAddedRows> validateRows(
      ConstraintQueries queries,
      CatalogState committedState,
      CatalogState stagedState,
      boolean includesDeferred) {
    // UNDROP restores a dropped table as it is, so its last rows are validated too.
    Table table = stagedState.findRetainedTable(tableId).orElse(null);
    if (table == null) {
      return Optional.empty();
    }
    Table committed = committedState.findRetainedTable(tableId).orElse(null);
    Target target = new Target(stagedState, table, hasUnvalidatedDefinition);
    // PostgreSQL validates a deferred key when it is added, and evaluates checks by name.
    List<Constraint> constraints =
        table.getConstraints().entries().stream()
            .filter(Constraint::isEnforced)
            .filter(
                constraint ->
                    includesDeferred
                        || hasUnvalidatedDefinition
                        || constraint.timing() != Constraint.Timing.INITIALLY_DEFERRED)
            .toList();
    constraints.stream()
        .filter(constraint -> !constraint.isUniqueKey())
        .sorted(Comparator.comparing(Constraint::name))
        .collect(
            Collectors.groupingBy(
                check -> listUncheckedLoads(check, table, committed),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach(
            (loads, checks) -> {
              if (!loads.isEmpty()) {
                queries.requireConditions(target, checks, loads);
              }
            });
    constraints.stream()
        .filter(Constraint::isUniqueKey)
        .forEach(key -> validateKey(queries, target, key, committed));
    recordProgress(constraints, Progress.of(table, committed));
    hasUnvalidatedDefinition = false;
    statementLoadIds.clear();
    boolean hasStagedRows =
        table.loads().stream().anyMatch(load -> stagedLoadIds.contains(load.loadId()));
    return Optional.ofNullable(committed)
        .filter(
            _ ->
                constraints.stream()
                    .anyMatch(
                        constraint ->
                            (hasStagedRows && constraint.isUniqueKey())
                                || coversCommittedRows(constraint, committed)))
        .map(current -> NoAddedRows.of(committedState, current));
  }

  private void recordProgress(List<Constraint> constraints, Progress progress) {
    constraints.forEach(
        constraint -> progressByConstraint.put(ConstraintKey.of(constraint), progress));
  }

  private List<StoredLoad> listUncheckedLoads(
      Constraint check, Table table, @Nullable Table committed) {
    List<StoredLoad> loads = divideLoads(check, table, committed).ownNew;
    if (check.enforcement() == Enforcement.ENFORCED) {
      return loads;
    }
    // NOT VALID exempts the rows from before the constraint, also in a rewrite.
    boolean isAdded =
        !isCommitted(check, committed)
            && !progressByConstraint.containsKey(ConstraintKey.of(check));
    return loads.stream()
        .filter(load -> !isAdded && !copiedLoadIds.contains(load.loadId()))
        .toList();
  }

  private void validateKey(
      ConstraintQueries queries, Target target, Constraint key, @Nullable Table committed) {
    LoadSets loads = divideLoads(key, target.table(), committed);
    KeyRanges ranges = new KeyRanges(key, target.table(), committed);
    if (loads.ownNew.stream().mapToLong(StoredLoad::getLiveRowCount).sum() > 1) {
      queries.requireDistinctKeys(target, key, loads.ownNew);
    }
    List<StoredLoad> others = new ArrayList<>(loads.ownValidated);
    if (!loads.ownNew.isEmpty() && ranges.mayOverlapCommittedRows()) {
      others.addAll(loads.foreignValidated);
      others.addAll(loads.foreignNew);
    }
    if (!loads.ownNew.isEmpty() && !others.isEmpty()) {
      requireDisjointKeys(queries, target, key, loads.ownNew, others);
    }
    if (!loads.ownValidated.isEmpty()
        && !loads.foreignNew.isEmpty()
        && ranges.mayOverlapRowsSince(getProgress(key).watermark)) {
      requireDisjointKeys(queries, target, key, loads.ownValidated, loads.foreignNew);
    }
  }

  private void requireDisjointKeys(
      ConstraintQueries queries,
      Target target,
      Constraint key,
      List<StoredLoad> own,
      List<StoredLoad> others) {
    try {
      queries.requireDisjointKeys(target, key, own, others);
    } catch (TrivetException error) {
      Set<Long> arbitratedIds = arbitratedLoadIds.getOrDefault(key.id(), Set.of());
      if (error.getSqlState() != SqlState.UNIQUE_VIOLATION
          || own.stream().noneMatch(load -> arbitratedIds.contains(load.loadId()))) {
        throw error;
      }
      throw TrivetException.ofDetail(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to concurrent insertion of a key of constraint \"%s\""
              .formatted(key.name()),
          error.getDetail());
    }
  }

  /** A merged load counts as new, unless the table has only been compacted. */
  private LoadSets divideLoads(Constraint constraint, Table table, @Nullable Table committed) {
    Progress progress = getProgress(constraint);
    boolean hasSameCommittedRows =
        committed != null && TableWatermark.of(committed).equals(progress.watermark);
    boolean ownsAllRows = coversCommittedRows(constraint, committed);
    LoadSets sets =
        new LoadSets(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (StoredLoad load : table.loads()) {
      boolean isStaged = stagedLoadIds.contains(load.loadId());
      boolean isValidated =
          progress.loadIds.contains(load.loadId()) || (!isStaged && hasSameCommittedRows);
      if (isStaged || ownsAllRows) {
        (isValidated ? sets.ownValidated : sets.ownNew).add(load);
      } else {
        (isValidated ? sets.foreignValidated : sets.foreignNew).add(load);
      }
    }
    return sets;
  }

  private Progress getProgress(Constraint constraint) {
    return progressByConstraint.getOrDefault(ConstraintKey.of(constraint), Progress.NONE);
  }

  /** Returns whether this transaction extends {@code constraint} to the rows of other ones. */
  private static boolean coversCommittedRows(Constraint constraint, @Nullable Table committed) {
    return constraint.enforcement() == Enforcement.ENFORCED && !isCommitted(constraint, committed);
  }

  private static boolean isCommitted(Constraint constraint, @Nullable Table committed) {
    return committed != null
        && committed
            .getConstraints()
            .findEntry(constraint.id())
            .filter(stored -> stored.enforcement() == constraint.enforcement())
            .isPresent();
  }
}
