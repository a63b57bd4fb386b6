package dev.trivet.plan;

/**
 * What one worker measured while it ran one fragment.
 *
 * @param diskBytes bytes read plus bytes written
 * @param diskBusySeconds the busy time of the worker's busiest disk
 * @param networkBusySeconds the busy time of the link's busier direction; 0 without a throttle
 * @param cpuSeconds of the whole process, with collection, compilation, sockets and other queries
 * @param operatorCpuSeconds of the fragment's operators alone
 */
public record FragmentStatistics(
    long diskBytes,
    double diskBusySeconds,
    long spilledBytes,
    long networkSentBytes,
    long networkReceivedBytes,
    double networkBusySeconds,
    double cpuSeconds,
    double operatorCpuSeconds,
    int laneCount,
    long peakMemoryBytes,
    double elapsedSeconds,
    long outputRowCount) {}
