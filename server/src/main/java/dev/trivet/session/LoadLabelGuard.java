package dev.trivet.session;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LabeledRows;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Client;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reports a session's skipped and refused labeled loads. {@code trivet.load_label} outlives the
 * transaction that commits it, and is then stale until the client sets it again. Other rows under a
 * stale label are no retry, so their error is not 42710, which tells a client that an earlier
 * attempt has committed. Neither is an error under a label of another user.
 */
public final class LoadLabelGuard {
  private final Settings settings;
  private final Client client;
  private final Catalog catalog;

  private final long userId;

  /** The keys of the tables that each stale label has loaded; a retry may create one again. */
  private final Map<String, Set<String>> staleLabels = new HashMap<>();

  /** The stale labels of which every commit has failed or had an unknown outcome. */
  private final Set<String> unacknowledgedLabels = new HashSet<>();

  /** The keys of the tables that the open transaction loads under each label. */
  private final Map<String, Set<String>> usedLabels = new HashMap<>();

  private final Set<String> renewedLabels = new HashSet<>();
  private final Set<String> reportedLabels = new HashSet<>();

  LoadLabelGuard(Settings settings, Client client, Catalog catalog, long userId) {
    this.settings = settings;
    this.client = client;
    this.catalog = catalog;
    this.userId = userId;
  }

  /** Records that the open transaction has set {@code label}, which a rollback undoes. */
  public void renewLabel(String label) {
    if (staleLabels.containsKey(label)) {
      renewedLabels.add(label);
    }
  }

  /**
   * Records that the transaction uses {@code label}. Throws if that is stale, and no load of the
   * table can be a repetition.
   */
  public void beginLoad(String label, String tableKey) {
    usedLabels.computeIfAbsent(label, _ -> new HashSet<>()).add(tableKey);
    if (!staleLabels.getOrDefault(label, Set.of()).contains(tableKey)) {
      checkNotStale(label);
    }
  }

  public void checkNotStale(String label) {
    if (staleLabels.containsKey(label)
        && !renewedLabels.contains(label)
        && catalog.getLocalState().labels().containsKey(label)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("trivet.load_label is still \"%s\", which identifies an earlier load of this session:"
                  + " %sset a new label, or RESET trivet.load_label")
              .formatted(
                  label,
                  unacknowledgedLabels.contains(label)
                      ? "if this is a retry, the first attempt is stored; for new data, "
                      : ""));
    }
  }

  /** Anticipates the check of the catalog entry, which also covers a label committed meanwhile. */
  public void checkRepetition(LabeledRows rows, boolean isComplete) {
    CatalogState state = catalog.getLocalState();
    try {
      rows.withoutSource().checkRepetition(state, isComplete);
    } catch (TrivetException _) {
      // After an acknowledgment, the same statement with other values is more likely a new load.
      if (!unacknowledgedLabels.contains(rows.label())) {
        checkNotStale(rows.label());
      }
      if (isComplete || !rows.hasCommittedSource(state)) {
        checkSource(rows, state, isComplete);
      }
    }
  }

  private void checkSource(LabeledRows rows, CatalogState state, boolean isComplete) {
    try {
      rows.checkRepetition(state, isComplete);
    } catch (TrivetException error) {
      checkNotStale(rows.label());
      throw error;
    }
  }

  /** Throws in place of an {@code error} with 42710 if a label in use is another user's. */
  void checkLabelUsers(TrivetException error) {
    if (error.getSqlState() != SqlState.DUPLICATE_OBJECT || usedLabels.isEmpty()) {
      return;
    }
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      for (String label : usedLabels.keySet()) {
        CatalogState.LabelCommit commit = snapshot.getState().labels().get(label);
        if (commit != null && commit.belongsToOtherUser(userId)) {
          throw new TrivetException(
              SqlState.OBJECT_IN_USE,
              "load label \"%s\" is already committed by another user: choose another label"
                  .formatted(label));
        }
      }
    }
  }

  public void reportSkippedLoad(String label) {
    reportedLabels.add(label);
    client.sendNotice("load label \"" + label + "\" is already committed, skipping");
  }

  /** Commits {@code transaction}. Its labels become stale even if the outcome is unknown. */
  void commitTransaction(Transaction transaction) {
    Collection<LabeledRows> totals = transaction.getLabeledLoads().getTotals();
    try {
      totals.forEach(this::checkTotal);
      totals.stream().map(LabeledRows::label).distinct().forEach(this::markStale);
      transaction.commit();
    } catch (TrivetException error) {
      checkLabelUsers(error);
      throw error;
    }
    totals.forEach(rows -> unacknowledgedLabels.remove(rows.label()));
    for (String label : transaction.getSkippedLabels()) {
      if (!reportedLabels.contains(label)) {
        reportSkippedLoad(label);
      }
    }
  }

  private void markStale(String label) {
    if (renewedLabels.remove(label) || !staleLabels.containsKey(label)) {
      unacknowledgedLabels.add(label);
    }
    staleLabels
        .computeIfAbsent(label, _ -> new HashSet<>())
        .addAll(usedLabels.getOrDefault(label, Set.of()));
  }

  /** Without a checksum, a skip would have no proof, and neither would a later retry. */
  private void checkTotal(LabeledRows rows) {
    if (rows.checksum() == null) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the load into table \"%s\" has the label \"%s\", but its client has sent no checksum"
              .formatted(rows.tableName(), rows.label()));
    }
    checkRepetition(rows, true);
  }

  void endTransaction(boolean committed) {
    if (committed) {
      staleLabels.keySet().removeAll(renewedLabels);
    }
    // Any other label returns only by being set again.
    String resetLabel = settings.resolveValue(SettingDefinitions.LOAD_LABEL, null);
    staleLabels.keySet().retainAll(List.of(settings.getLoadLabel(), resetLabel));
    unacknowledgedLabels.retainAll(staleLabels.keySet());
    usedLabels.clear();
    renewedLabels.clear();
    reportedLabels.clear();
  }
}
