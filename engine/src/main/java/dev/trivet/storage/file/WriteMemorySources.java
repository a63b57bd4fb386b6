package dev.trivet.storage.file;

import java.util.function.LongFunction;

/**
 * The memory of each kind of write buffer. Each function waits until it has reserved the given
 * bytes, and returns the action that releases them.
 *
 * @param files for the column and sort buffers of a file that a load or a compaction writes
 * @param encoders for one row group of such a file
 * @param copies for copies of sections
 * @param backups for backups and restores
 */
public record WriteMemorySources(
    WriteMemory.Source files,
    LongFunction<Runnable> encoders,
    LongFunction<Runnable> copies,
    LongFunction<Runnable> backups) {}
