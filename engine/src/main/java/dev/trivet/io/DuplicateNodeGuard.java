package dev.trivet.io;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two processes with one node id from displacing each other. A new incarnation displaces a
 * connected one at once, because that is usually a restart. If the displaced one returns, both run,
 * and the newer one is refused for as long as another is connected.
 */
final class DuplicateNodeGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DuplicateNodeGuard.class);

  private final Map<String, Long> displacedIncarnations = new HashMap<>();
  private final Map<String, Long> refusedIncarnations = new HashMap<>();

  /** Returns whether {@code dialer} may displace {@code connected}, another incarnation. */
  synchronized boolean tryDisplace(String nodeId, long connected, long dialer) {
    if (Long.valueOf(dialer).equals(refusedIncarnations.get(nodeId))) {
      return false;
    }
    if (displacedIncarnations.remove(nodeId, dialer)) {
      refusedIncarnations.put(nodeId, connected);
      LOG.error("two processes run with node_id {}; the newer one is refused, so stop it", nodeId);
    } else {
      displacedIncarnations.put(nodeId, connected);
    }
    return true;
  }
}
