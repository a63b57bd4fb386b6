package dev.trivet.session;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.Batch;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A session's right to receive rows. A coordinator that is cut off misses revocations, so the right
 * lasts only briefly after a quorum has confirmed it.
 */
public final class AccessLease {
  private static final long DURATION_NANOS = Duration.ofSeconds(1).toNanos();

  private final Services services;
  private final Login login;
  private long startNanos;

  AccessLease(Services services, Login login) {
    this.services = services;
    this.login = login;
  }

  /** A new statement needs no other check than that of the snapshot from which it reads. */
  void beginStatement() {
    startNanos = System.nanoTime();
  }

  /** Throws without a quorum or the coordinator's lease, or if the access is revoked. */
  public void renewLease() {
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      services.loginGuard().checkLease(login.getUser(snapshot.getState()));
    }
    startNanos = System.nanoTime();
  }

  /** Returns a consumer that passes batches on to {@code sender} while the lease can be renewed. */
  public Consumer<Batch> guardSender(Consumer<Batch> sender) {
    return batch -> {
      if (System.nanoTime() - startNanos > DURATION_NANOS) {
        renewLease();
      }
      sender.accept(batch);
    };
  }
}
