package dev.trivet.plan;

/**
 * What one worker measured while it ran one fragment. No busy time exceeds {@code elapsedSeconds}.
 *
 * @param diskBytes bytes read plus bytes written
 * @param diskBusySeconds the busy time of the worker's busiest disk
 * @param networkBusySeconds the busy time of the link's busier direction
 * @param cpuSeconds of the whole process, with collection, compilation, sockets and other queries
 * @param operatorCpuSeconds of the fragment's operators alone
 * @param cpuBusySeconds {@code operatorCpuSeconds} for each of the cores that the worker obtains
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
    double cpuBusySeconds,
    long peakMemoryBytes,
    double elapsedSeconds,
    long outputRowCount,
    WorkerActivity activity) {}
