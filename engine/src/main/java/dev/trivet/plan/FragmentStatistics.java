package dev.trivet.plan;

import java.util.Map;

/**
 * What one worker measured while it ran one fragment.
 *
 * @param diskBytes bytes read plus bytes written
 * @param diskBusySeconds the busy time of the worker's busiest disk
 * @param networkBusySeconds the busy time of the link's busier direction; 0 without a throttle
 * @param rowCounts the output rows of each join and exchange, by identifier
 * @param finishSeconds when each join and exchange last finished, from the fragment's start
 */
public record FragmentStatistics(
    long diskBytes,
    double diskBusySeconds,
    long spilledBytes,
    long networkSentBytes,
    long networkReceivedBytes,
    double networkBusySeconds,
    double cpuSeconds,
    long peakMemoryBytes,
    double elapsedSeconds,
    long outputRowCount,
    Map<Integer, Long> rowCounts,
    Map<Integer, Double> finishSeconds) {}
