package dev.trivet.io.cpu;

/**
 * What a process and its machine did in an interval, for all statements together.
 *
 * @param carrierSeconds the CPU time of the virtual threads: operators, and request handlers
 * @param networkSeconds the CPU time of the event loops
 * @param diskSeconds the CPU time of the disks' threads
 * @param compilationSeconds the time for which the JVM's compilers worked, which includes waits for
 *     a core
 * @param machineBusyFraction the part of the time of all the machine's cores that any process used
 * @param machineInterruptFraction the part that interrupts used, mostly for the network
 * @param machineStealFraction the part that a virtual machine's host withheld
 */
public record ProcessUsage(
    double carrierSeconds,
    double networkSeconds,
    double diskSeconds,
    double collectionPauseSeconds,
    double compilationSeconds,
    double machineBusyFraction,
    double machineInterruptFraction,
    double machineStealFraction) {}
