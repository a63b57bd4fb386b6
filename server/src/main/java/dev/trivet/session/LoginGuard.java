package dev.trivet.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.CoordinatorLease;
import dev.trivet.io.Clock;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.RecordFiles;
import java.util.HexFormat;

/**
 * Refuses users on a coordinator that may have missed their removal, as one without a {@link
 * CoordinatorLease} may. Its catalog cannot tell the operator from a dropped superuser, so the
 * exemption that a repair needs is a file in its data directory. Thread-safe.
 */
public final class LoginGuard {
  private static final String FILE_PREFIX = "allowed-login-";

  record Exemption(long expiryMillis) {}

  private final CoordinatorLease lease;
  private final Disk disk;
  private final Clock clock;

  public LoginGuard(CoordinatorLease lease, Disk disk, Clock clock) {
    this.lease = lease;
    this.disk = disk;
    this.clock = clock;
  }

  /** Exempts {@code userName} on the coordinator that owns {@code disk} until the epoch time. */
  public static void allowLogin(Disk disk, String userName, long expiryMillis) {
    RecordFiles.writeRecord(disk, getFileName(userName), new Exemption(expiryMillis));
    disk.copyRootOwner(getFileName(userName));
  }

  /**
   * Throws if {@code snapshot} may lack the removal of {@code user}. A superuser needs only the
   * lease, because ending a suspected rollback of the catalog takes a session.
   */
  public void checkLogin(CatalogSnapshot snapshot, User user) {
    if (user.superuser()) {
      checkLease(user);
    } else {
      snapshot.checkNotBehind();
    }
  }

  /** Call it after reading {@code user} from a snapshot. It may have to ask other nodes. */
  void checkLease(User user) {
    if (hasLease() || (user.superuser() && isExempt(user))) {
      return;
    }
    try {
      lease.createSnapshotCheck().run();
    } catch (TrivetException error) {
      if (error.getSqlState() != SqlState.CANNOT_CONNECT_NOW || !user.superuser()) {
        throw error;
      }
      throw new TrivetException(
          SqlState.CANNOT_CONNECT_NOW,
          error.getMessage() + "; to repair the cluster, run \"trivet allow-login\" on its machine",
          error);
    }
  }

  /** Does not wait for grants. */
  public boolean hasLease() {
    return lease.isHeld();
  }

  public boolean isExempt(User user) {
    return RecordFiles.readRecord(disk, getFileName(user.name()), Exemption.class)
        .filter(exemption -> clock.getEpochMillis() < exemption.expiryMillis)
        .isPresent();
  }

  private static String getFileName(String userName) {
    return FILE_PREFIX + HexFormat.of().formatHex(userName.getBytes(UTF_8));
  }
}
