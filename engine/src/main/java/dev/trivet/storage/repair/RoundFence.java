package dev.trivet.storage.repair;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.OptionalLong;

/**
 * Admits the requests of one maintenance round: the last that has listed this process's sections.
 * That round may count on any of them, so an earlier one, such as that of a leader which was paused
 * and deposed, may neither delete a section nor have one confirmed.
 */
public final class RoundFence {
  private OptionalLong currentRoundId = OptionalLong.empty();

  /** Returns once no action of another round runs, so that a listing shows all their effects. */
  public synchronized void beginRound(long roundId) {
    currentRoundId = OptionalLong.of(roundId);
  }

  /** Runs {@code action} before any other round begins, or throws if one has begun. */
  public synchronized void runInRound(long roundId, Runnable action) {
    checkRound(roundId);
    action.run();
  }

  public synchronized void checkRound(long roundId) {
    if (!currentRoundId.equals(OptionalLong.of(roundId))) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another maintenance round or a restart has superseded round " + roundId);
    }
  }
}
