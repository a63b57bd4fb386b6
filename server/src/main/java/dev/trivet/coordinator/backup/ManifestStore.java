package dev.trivet.coordinator.backup;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.raft.StoredFormat;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.StoreLocation;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The manifests at {@code location}. Their names sort in the order in which their backups began.
 */
public record ManifestStore(StoreLocation location) {
  private static final String DIRECTORY = "manifests";
  private static final String MARKER_DIRECTORY = "running";
  private static final int SEQUENCE_DIGITS = 10;
  private static final Pattern NAME = Pattern.compile("\\d{" + SEQUENCE_DIGITS + "}-[-0-9a-f]{36}");

  /** Throws if the newest manifest is corrupt: an older one would silently lack commits. */
  public BackupManifest readNewestManifest() {
    List<String> names = listNames();
    if (names.isEmpty()) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, location + " has no complete backup");
    }
    String name = DIRECTORY + "/" + names.getLast();
    byte[] bytes =
        callStore(
            store -> store.readRange(name, 0, Math.toIntExact(store.findSize(name).orElse(0))));
    try {
      return StoredFormat.decode(bytes, BackupManifest.class);
    } catch (TrivetException e) {
      throw new TrivetException(
          e.getSqlState(), "cannot read %s/%s: %s".formatted(location, name, e.getMessage()), e);
    }
  }

  /** Writes the marker of a new backup, and returns that backup's name. */
  String beginBackup() {
    List<String> names = listNames();
    long sequence =
        names.isEmpty() ? 1 : Long.parseLong(names.getLast().substring(0, SEQUENCE_DIGITS)) + 1;
    String name =
        String.format(Locale.ROOT, "%0" + SEQUENCE_DIGITS + "d-%s", sequence, UUID.randomUUID());
    writeObject(getMarkerName(name), name.getBytes(StandardCharsets.UTF_8));
    return name;
  }

  static String getMarkerName(String backupName) {
    return MARKER_DIRECTORY + "/" + backupName;
  }

  void writeManifest(String backupName, BackupManifest manifest) {
    writeObject(DIRECTORY + "/" + backupName, StoredFormat.encode(manifest));
  }

  /** Deletes the marker, also on an interrupted thread. Workers then start no further copy. */
  void endBackup(String backupName) {
    runOnStore(store -> store.deleteObject(getMarkerName(backupName)));
  }

  private List<String> listNames() {
    return callStore(store -> store.listObjects(DIRECTORY)).stream()
        .filter(NAME.asMatchPredicate())
        .toList();
  }

  private void writeObject(String name, byte[] bytes) {
    runOnStore(store -> store.writeObject(name, bytes.length, new ByteArrayInputStream(bytes)));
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
    return Futures.await(
        CompletableFuture.supplyAsync(
            () -> call.apply(location.openStore()),
            Thread.ofPlatform().name("backup").daemon()::start));
  }
}
