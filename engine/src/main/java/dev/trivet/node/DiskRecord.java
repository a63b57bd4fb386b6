package dev.trivet.node;

/**
 * The catalog's record of the disk behind one of a worker's data directories.
 *
 * @param directory the absolute path in the worker's configuration
 * @param diskId the id that the directory stores; a later disk has a higher one
 * @param fileSystemId identifies the mounted file system, and outlasts emptying the directory
 */
public record DiskRecord(String directory, long diskId, String fileSystemId) {}
