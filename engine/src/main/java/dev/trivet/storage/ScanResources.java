package dev.trivet.storage;

import dev.trivet.io.Disk;
import java.util.List;

/** What all scans of a worker share. */
record ScanResources(
    SectionStore store,
    List<Disk> disks,
    ReplicaReader replicas,
    BufferCache cache,
    ScanBuffers buffers) {}
