package dev.trivet.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.CoordinatorLease;
import dev.trivet.io.Clock;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.RecordFiles;
import java.util.HexFormat;

/**
 * Refuses users on a coordinator that may have missed their removal, as one without a {@link
 * CoordinatorLease} may. Its catalog cannot tell the operator from a dropped superuser, so the
 * exemption that a repair needs is a file in its data directory. Thread-safe.
 */
public final class LoginGuard {
  private static final String FILE_PREFIX = "allowed-login-";

  /** The id excludes a later user of the same name. */
  record Exemption(long userId, long expiryMillis) {}

  /** Returns the id of a user in the coordinator's copy of the catalog. It needs no quorum. */
  @MessageId("session.get_user_id")
  public record GetUserId(String userName) implements Request<Long> {}

  private final CoordinatorLease lease;
  private final Disk disk;
  private final Clock clock;

  public LoginGuard(CoordinatorLease lease, Disk disk, Clock clock) {
    this.lease = lease;
    this.disk = disk;
    this.clock = clock;
  }

  public static void registerHandlers(Transport transport, Catalog catalog) {
    transport.register(
        GetUserId.class,
        request -> {
          User user = catalog.getLocalState().users().get(request.userName);
          if (user == null) {
            throw new TrivetException(
                SqlState.UNDEFINED_OBJECT,
                ("user \"%s\" does not exist in the catalog of %s; check the name, and that the"
                        + " coordinator has had a quorum since its start")
                    .formatted(request.userName, transport.getNodeId()));
          }
          return user.id();
        });
  }

  /** Exempts {@code userName} on the coordinator that owns {@code disk} until the epoch time. */
  public static void allowLogin(Disk disk, String userName, long userId, long expiryMillis) {
    RecordFiles.writeRecord(disk, getFileName(userName), new Exemption(userId, expiryMillis));
    disk.copyRootOwner(getFileName(userName));
  }

  /** Ends an exemption. Throws if there was none, so that a misspelled name is noticed. */
  public static void revokeLogin(Disk disk, String userName) {
    if (!disk.exists(getFileName(userName))) {
      throw new TrivetException(
          SqlState.UNDEFINED_OBJECT,
          "user \"%s\" has had no exemption in %s".formatted(userName, disk.getRoot()));
    }
    allowLogin(disk, userName, ObjectIds.NONE, 0);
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
        .filter(exemption -> exemption.userId == user.id())
        .filter(exemption -> clock.getEpochMillis() < exemption.expiryMillis)
        .isPresent();
  }

  private static String getFileName(String userName) {
    return FILE_PREFIX + HexFormat.of().formatHex(userName.getBytes(UTF_8));
  }
}
