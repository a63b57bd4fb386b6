package dev.trivet.session;

import dev.trivet.catalog.Catalog;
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
 * attempt has committed.
 */
public final class LoadLabelGuard {
  private final Settings settings;
  private final Client client;
  private final Catalog catalog;

  /** The names of the tables that each stale label has loaded. */
  private final Map<String, Set<String>> staleLabels = new HashMap<>();

  private final Set<String> renewedLabels = new HashSet<>();
  private final Set<String> reportedLabels = new HashSet<>();

  LoadLabelGuard(Settings settings, Client client, Catalog catalog) {
    this.settings = settings;
    this.client = client;
    this.catalog = catalog;
  }

  /** Records that the open transaction has set {@code label}, which a rollback undoes. */
  public void renewLabel(String label) {
    if (staleLabels.containsKey(label)) {
      renewedLabels.add(label);
    }
  }

  /** Throws if {@code label} is stale, and no load of the table can be a repetition. */
  public void checkTable(String label, String tableName) {
    if (!staleLabels.getOrDefault(label, Set.of()).contains(tableName)) {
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
                  + " set a new label, or RESET trivet.load_label")
              .formatted(label));
    }
  }

  /** Anticipates the check of the catalog entry, which also covers a label committed meanwhile. */
  public void checkRepetition(LabeledRows rows, boolean isComplete) {
    try {
      rows.withoutSource().checkRepetition(catalog.getLocalState(), isComplete);
    } catch (TrivetException _) {
      // Under a stale label, the same statement with other values is more likely a new load.
      checkNotStale(rows.label());
      if (isComplete || !rows.hasCommittedSource(catalog.getLocalState())) {
        rows.checkRepetition(catalog.getLocalState(), isComplete);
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
    totals.forEach(rows -> checkRepetition(rows, true));
    for (LabeledRows rows : totals) {
      staleLabels.computeIfAbsent(rows.label(), _ -> new HashSet<>()).add(rows.tableName());
      renewedLabels.remove(rows.label());
    }
    transaction.commit();
    for (String label : transaction.getSkippedLabels()) {
      if (!reportedLabels.contains(label)) {
        reportSkippedLoad(label);
      }
    }
  }

  void endTransaction(boolean committed) {
    if (committed) {
      staleLabels.keySet().removeAll(renewedLabels);
    }
    // Any other label returns only by being set again.
    String resetLabel = settings.resolveValue(SettingDefinitions.LOAD_LABEL, null);
    staleLabels.keySet().retainAll(List.of(settings.getLoadLabel(), resetLabel));
    renewedLabels.clear();
    reportedLabels.clear();
  }
}
