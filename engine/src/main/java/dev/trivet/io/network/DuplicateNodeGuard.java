package dev.trivet.io.network;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps processes with one node id from displacing each other. A new incarnation displaces a
 * connected one at once, because that is usually a restart. If a displaced one returns, both run,
 * and the lower incarnation wins. All nodes thus choose the same, in any order of connections.
 */
final class DuplicateNodeGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DuplicateNodeGuard.class);

  private record ProcessId(String nodeId, long incarnation) {}

  private final Set<ProcessId> displacedProcesses = new HashSet<>();
  private final Set<ProcessId> reportedProcesses = new HashSet<>();

  /** Returns whether {@code dialer} may displace {@code connected}, another incarnation. */
  synchronized boolean tryDisplace(String nodeId, long connected, long dialer) {
    if (displacedProcesses.contains(new ProcessId(nodeId, dialer))) {
      if (reportedProcesses.add(new ProcessId(nodeId, Math.max(connected, dialer)))) {
        LOG.error(
            "two processes run with node_id {}; the newer one is refused, so stop it", nodeId);
      }
      if (dialer > connected) {
        return false;
      }
    }
    displacedProcesses.add(new ProcessId(nodeId, connected));
    return true;
  }
}
