package dev.trivet.plan;

/**
 * The worker to which a stolen split was first assigned.
 *
 * @param isCached whether its cache is expected to have the split's pages. If so they are read from
 *     there, and otherwise from another replica, which relieves its disks.
 */
public record SplitOrigin(String nodeId, boolean isCached) {}
