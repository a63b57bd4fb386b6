package dev.trivet.plan;

import dev.trivet.io.LaneReport;
import dev.trivet.io.cpu.ProcessUsage;

/**
 * How one worker spent the time of one attempt, and the capacity that it had.
 *
 * @param processedRowCount the rows that its scans read plus those that its operators emitted
 * @param coreCount the measured number of cores that the worker obtains
 * @param diskBytesPerSecond the measured rate of all its disks together, or 0 if it is unknown
 * @param linkBytesPerSecond the measured rate of each direction, or 0 if it is unknown
 */
public record WorkerActivity(
    LaneReport lanes,
    ProcessUsage process,
    long processedRowCount,
    double coreCount,
    double diskBytesPerSecond,
    double linkBytesPerSecond) {}
