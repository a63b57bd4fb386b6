package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a forgotten {@code trivet.load_label} from discarding data. The setting outlives the
 * transaction that commits it, so the session's next load would be skipped. That load is skipped
 * only if it repeats a load of that transaction, or if the client has set the label again.
 */
final class LoadLabelGuard {
  private String committedLabel = "";
  private Set<LoadChecksum> committedLoads = Set.of();
  private String pendingLabel = "";
  private final Set<LoadChecksum> pendingLoads = new HashSet<>();

  /** Records that the client has set {@code label}, and so identifies the next load with it. */
  void renewLabel(String label) {
    if (label.equals(committedLabel)) {
      committedLabel = "";
    }
  }

  /** Returns whether an earlier transaction committed {@code label} since it was last set. */
  boolean isStale(String label) {
    return !label.isEmpty() && label.equals(committedLabel);
  }

  /** Records that the open transaction applies or skips a load with {@code label}. */
  void recordLabel(String label) {
    if (!label.equals(pendingLabel)) {
      pendingLabel = label;
      pendingLoads.clear();
    }
  }

  void recordLoad(LoadChecksum load) {
    pendingLoads.add(load);
  }

  /** Throws if {@code label} is stale, and no load of the table can be a repetition. */
  void checkTable(String label, String tableName) {
    if (isStale(label)
        && committedLoads.stream().noneMatch(load -> load.tableName().equals(tableName))) {
      throw createStaleLabelError();
    }
  }

  void requireRepetition(LoadChecksum load) {
    if (!committedLoads.contains(load)) {
      throw createStaleLabelError();
    }
  }

  TrivetException createStaleLabelError() {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        ("trivet.load_label is still \"%s\", which identifies an earlier load of this session:"
                + " set a new label, or RESET trivet.load_label")
            .formatted(committedLabel));
  }

  /** {@code remainingLabel} is the setting's value after the transaction. */
  void endTransaction(boolean committed, String remainingLabel) {
    if (committed
        && !pendingLabel.isEmpty()
        && pendingLabel.equals(remainingLabel)
        && !isStale(pendingLabel)) {
      committedLabel = pendingLabel;
      committedLoads = Set.copyOf(pendingLoads);
    }
    recordLabel("");
  }
}
