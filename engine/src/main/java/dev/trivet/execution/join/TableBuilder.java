package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import java.util.List;

/** Turns the rows of all lanes into one {@link JoinTable}. */
final class TableBuilder {
  private TableBuilder() {}

  /** Returns the memory that {@link #build} needs, with that of {@code laneRows}. */
  static long getPeakBytes(JoinSpec spec, List<BuildRows> laneRows) {
    return laneRows.stream().mapToLong(BuildRows::getPeakBytes).sum();
  }

  /** Consumes {@code laneRows}. The caller leads {@code team}. */
  static JoinTable build(JoinSpec spec, List<BuildRows> laneRows, LaneTeam team) {
    return new JoinTable(spec, laneRows.stream().flatMap(r -> r.takeChunks().stream()).toList());
  }
}
