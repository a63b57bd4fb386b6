package dev.trivet.cluster;

import dev.trivet.catalog.CatalogState;
import dev.trivet.session.LoginGuard;

/** Does what {@code trivet allow-login} does, also for a coordinator that is cut off. */
public final class LoginExemptions {
  private LoginExemptions() {}

  public static void allowLogin(
      InProcessCluster cluster, String nodeId, String userName, long expiryMillis) {
    InProcessCluster.waitUntil(
        nodeId + " knows " + userName,
        () -> getState(cluster, nodeId).findRole(userName).isPresent());
    LoginGuard.allowLogin(
        cluster.getNode(nodeId).getDisks().getFirst(),
        userName,
        getState(cluster, nodeId).findRole(userName).orElseThrow().id(),
        expiryMillis);
  }

  private static CatalogState getState(InProcessCluster cluster, String nodeId) {
    return cluster.getCoordinator(nodeId).getCatalog().getLocalState();
  }
}
