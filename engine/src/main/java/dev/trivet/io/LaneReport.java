package dev.trivet.io;

import java.util.Map;

/**
 * A reading of a {@link LaneLedger}. {@code build} and {@code probe} add up to {@code laneCount}
 * times the elapsed time.
 *
 * @param buildFinishSeconds when a build last ran, from the ledger's start
 * @param peerWaits the part of the waits that each peer caused, for the few that caused most
 */
public record LaneReport(
    int laneCount,
    LaneTimes build,
    LaneTimes probe,
    double buildFinishSeconds,
    double probeFinishSeconds,
    Map<String, LaneTimes> peerWaits) {}
