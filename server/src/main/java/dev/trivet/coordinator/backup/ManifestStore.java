package dev.trivet.coordinator.backup;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.PlatformThreads;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.StoreLocation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The manifests at {@code location}. A name has a sequence number, which exceeds those of the
 * backups that had finished before its snapshot, and a UUID of version 7 with that snapshot's time.
 * Names therefore sort in the order of their snapshots.
 */
public record ManifestStore(StoreLocation location) {
  private static final String DIRECTORY = "manifests";
  private static final String MARKER_DIRECTORY = "running";
  private static final int SEQUENCE_DIGITS = 10;
  private static final Pattern NAME = Pattern.compile("\\d{" + SEQUENCE_DIGITS + "}-[-0-9a-f]{36}");
  private static final int TIME_ORDERED_UUID_VERSION = 7;
  private static final int UUID_VERSION_INDEX = SEQUENCE_DIGITS + "-00000000-0000-".length();

  /** Throws if the newest manifest is corrupt: an older one would silently lack commits. */
  public BackupManifest readNewestManifest() {
    List<String> names = listNames();
    if (names.isEmpty()) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, location + " has no complete backup");
    }
    return names.getLast().charAt(UUID_VERSION_INDEX) - '0' == TIME_ORDERED_UUID_VERSION
        ? readManifest(names.getLast())
        : readNewestLegacyManifest(names);
  }

  /** Returns the sequence number of a backup whose snapshot is taken after this call. */
  public long findNextSequence() {
    List<String> names = listNames();
    return names.isEmpty() ? 1 : parseSequence(names.getLast()) + 1;
  }

  /** Writes the marker of a new backup, and returns that backup's name. */
  String beginBackup(long sequence, long commitMicros) {
    UUID id =
        new UUID(
            ((commitMicros / 1000) << 16)
                | (TIME_ORDERED_UUID_VERSION << 12)
                | (commitMicros % 1000),
            UUID.randomUUID().getLeastSignificantBits());
    String name = String.format(Locale.ROOT, "%0" + SEQUENCE_DIGITS + "d-%s", sequence, id);
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    runOnStore(
        store ->
            store.writeObject(getMarkerName(name), bytes.length, output -> output.write(bytes)));
    return name;
  }

  static String getMarkerName(String backupName) {
    return MARKER_DIRECTORY + "/" + backupName;
  }

  /** Leaves no manifest in a store that has replaced the one with the marker and the sections. */
  void writeManifest(String backupName, BackupManifest manifest) {
    String name = DIRECTORY + "/" + backupName;
    runOnStore(
        store -> {
          requireMarker(store, backupName);
          try {
            new ManifestFile(store, name).writeManifest(manifest);
            requireMarker(store, backupName);
          } catch (TrivetException e) {
            store.deleteObject(name);
            throw e;
          }
        });
  }

  private void requireMarker(ObjectStore store, String backupName) {
    if (store.findSize(getMarkerName(backupName)).isEmpty()) {
      throw new TrivetException(
          SqlState.UNDEFINED_FILE,
          "%s was replaced, unmounted or emptied during the backup: its marker %s is missing"
              .formatted(location, getMarkerName(backupName)));
    }
  }

  /** Deletes the marker, also on an interrupted thread. Workers then start no further copy. */
  void endBackup(String backupName) {
    Futures.await(
        CompletableFuture.runAsync(
            () -> location.openStore().deleteObject(getMarkerName(backupName)),
            Thread.ofPlatform().name("backup").daemon()::start));
  }

  /**
   * Up to catalog format 6 the UUID was random, and the sequence number was read after the
   * snapshot. So the newest snapshot has the last number or, if it overtook that backup, the
   * previous one.
   */
  private BackupManifest readNewestLegacyManifest(List<String> names) {
    long lastSequence = parseSequence(names.getLast());
    BackupManifest newest = readManifest(names.getLast());
    for (String name : names.reversed().subList(1, names.size())) {
      long sequence = parseSequence(name);
      if (sequence < lastSequence - 1) {
        break;
      }
      try {
        BackupManifest other = readManifest(name);
        if (other.commitMicros() > newest.commitMicros()
            && (sequence == lastSequence || other.clusterId() == newest.clusterId())) {
          newest = other;
        }
      } catch (TrivetException e) {
        // A later backup is the remedy for a corrupt manifest.
        if (sequence == lastSequence || e.getSqlState() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
      }
    }
    return newest;
  }

  private BackupManifest readManifest(String backupName) {
    String name = DIRECTORY + "/" + backupName;
    try {
      return callStore(store -> new ManifestFile(store, name).readManifest());
    } catch (TrivetException e) {
      throw new TrivetException(
          e.getSqlState(), "cannot read %s/%s: %s".formatted(location, name, e.getMessage()), e);
    }
  }

  private static long parseSequence(String name) {
    return Long.parseLong(name.substring(0, SEQUENCE_DIGITS));
  }

  private List<String> listNames() {
    return callStore(
        store -> store.listObjects(DIRECTORY, NAME.asMatchPredicate(), Integer.MAX_VALUE));
  }

  private void runOnStore(Consumer<ObjectStore> action) {
    var _ =
        callStore(
            store -> {
              action.accept(store);
              return true;
            });
  }

  /**
   * Uses a platform thread, so that a stalled store neither holds a carrier nor delays a
   * cancellation.
   */
  private <T> T callStore(Function<ObjectStore, T> call) {
    ExecutorService thread = PlatformThreads.createExecutor("backup", 1);
    try {
      return Futures.await(thread.submit(() -> call.apply(location.openStore())));
    } finally {
      PlatformThreads.cancelTasks(thread);
    }
  }
}
