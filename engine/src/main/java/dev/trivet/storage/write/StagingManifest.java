package dev.trivet.storage.write;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.write.StagedBucket.FileName;
import dev.trivet.storage.write.StagedBucket.SavedBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's staged rows from its shutdown to its next start, which deletes the manifest. No
 * acknowledged row depends on it: a seal counts the rows, and verifies each batch's checksum.
 */
final class StagingManifest {
  private static final Logger LOG = LoggerFactory.getLogger(StagingManifest.class);
  private static final String NAME = StagedLoad.DIRECTORY + "/manifest";

  /** Half of the systemd unit's TimeoutStopSec. */
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(60);

  record Entry(long loadId, int bucket, SavedBucket batches) {}

  /** {@code entries} is an encoded array of {@link Entry}. */
  record ManifestFile(int checksum, byte[] entries) {}

  private StagingManifest() {}

  /** Logs a failure, after which some or all rows are lost as in a crash. */
  static void saveLoads(DiskSet disks, Map<Long, StagedLoad> loads, IoAccount account) {
    if (loads.values().stream().allMatch(load -> load.getWrittenBuckets().isEmpty())
        || !disks.hasWritableDisk()) {
      return;
    }
    try {
      Disk _ =
          Futures.await(Futures.supplyAsync(() -> writeFiles(disks, loads, account)), SAVE_TIMEOUT);
    } catch (TrivetException error) {
      LOG.warn("the rows of running loads were not saved: {}", error.getMessage());
    }
  }

  /** Restores the saved buckets, and deletes all other staged files. */
  static void restoreLoads(DiskSet disks, LongFunction<StagedLoad> openLoad, IoAccount account) {
    Set<FileName> usedFiles = new HashSet<>();
    Set<List<Long>> restoredKeys = new HashSet<>();
    for (Disk disk : disks.getDisks()) {
      for (Entry entry : DiskSet.tryRead(() -> readEntries(disk, account)).orElse(List.of())) {
        // A disk that was absent at the last start may have an older manifest.
        if (restoredKeys.add(List.of(entry.loadId, (long) entry.bucket))
            && restoreBucket(openLoad.apply(entry.loadId), entry)) {
          usedFiles.addAll(entry.batches.files());
        }
      }
    }
    disks.getDisks().forEach(disk -> DiskSet.runCleanup(() -> deleteOtherFiles(disk, usedFiles)));
  }

  private static Disk writeFiles(DiskSet disks, Map<Long, StagedLoad> loads, IoAccount account) {
    List<Entry> entries = new ArrayList<>();
    loads.forEach(
        (loadId, load) ->
            load.getWrittenBuckets()
                .forEach(
                    (bucket, staged) ->
                        staged
                            .saveBatches()
                            .ifPresent(saved -> entries.add(new Entry(loadId, bucket, saved)))));
    byte[] encoded = Serialization.toBytes(entries.toArray(Entry[]::new));
    byte[] contents =
        Serialization.toBytes(
            new ManifestFile(Checksums.compute(encoded, 0, encoded.length), encoded));
    return disks.writeWithFailover(
        targets -> {
          Disk disk = targets.getFirst();
          disks.runWrite(disk, () -> disk.replaceFile(NAME, contents, account));
          return disk;
        });
  }

  private static List<Entry> readEntries(Disk disk, IoAccount account) {
    if (!disk.exists(NAME)) {
      return List.of();
    }
    ManifestFile file = Serialization.fromBytes(disk.readFile(NAME, account), ManifestFile.class);
    return file != null
            && file.entries != null
            && Checksums.compute(file.entries, 0, file.entries.length) == file.checksum
        ? List.of(Serialization.fromBytes(file.entries, Entry[].class))
        : List.of();
  }

  private static boolean restoreBucket(StagedLoad load, Entry entry) {
    try {
      load.openBucket(entry.bucket).restoreBatches(entry.batches);
      return true;
    } catch (TrivetException error) {
      LOG.warn("staged rows of load {} are lost: {}", entry.loadId, error.getMessage());
      load.discardBucket(entry.bucket);
      return false;
    }
  }

  private static void deleteOtherFiles(Disk disk, Set<FileName> usedFiles) {
    String root = disk.getRoot().toString();
    if (usedFiles.stream().noneMatch(file -> file.diskRoot().equals(root))) {
      disk.deleteDirectory(StagedLoad.DIRECTORY);
      return;
    }
    disk.list(StagedLoad.DIRECTORY).stream()
        .map(name -> StagedLoad.DIRECTORY + "/" + name)
        .filter(name -> !usedFiles.contains(new FileName(root, name)))
        .forEach(disk::delete);
  }
}
