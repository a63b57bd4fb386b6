package dev.trivet.cluster;

import dev.trivet.node.NodeConfig.Throttles;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the launcher remembers, so that a restarted node gets the settings of the running ones.
 *
 * @param changedThrottles the rates of the nodes that no longer have the profile's
 * @param hosts null if every node runs on loopback
 * @param localHost which of {@code hosts} this copy of the directory is on; null if on none
 */
record ClusterSettings(
    Profile profile,
    int basePort,
    boolean throttled,
    Map<String, Throttles> changedThrottles,
    @Nullable Hosts hosts,
    @Nullable String localHost) {

  ClusterSettings withThrottled(boolean newThrottled) {
    return new ClusterSettings(profile, basePort, newThrottled, changedThrottles, hosts, localHost);
  }

  ClusterSettings withThrottles(String nodeId, Throttles throttles) {
    Map<String, Throttles> changed = new HashMap<>(changedThrottles);
    changed.put(nodeId, throttles);
    return new ClusterSettings(profile, basePort, throttled, changed, hosts, localHost);
  }
}
