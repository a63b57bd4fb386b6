package dev.trivet.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.trivet.node.NodeConfig.Throttles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the launcher remembers, so that a restarted node gets the settings of the running ones.
 *
 * @param changedThrottles the rates of the nodes that no longer have the profile's
 * @param hosts null if every node runs on loopback
 * @param localHost which of {@code hosts} this copy of the directory is on; null if on none
 * @param retiredNodeIds the workers of the profile that have left the cluster
 */
record ClusterSettings(
    Profile profile,
    int basePort,
    boolean throttled,
    Map<String, Throttles> changedThrottles,
    @Nullable Hosts hosts,
    @Nullable String localHost,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> retiredNodeIds) {

  ClusterSettings withThrottled(boolean newThrottled) {
    return new ClusterSettings(
        profile, basePort, newThrottled, changedThrottles, hosts, localHost, retiredNodeIds);
  }

  ClusterSettings withThrottles(String nodeId, Throttles throttles) {
    Map<String, Throttles> changed = new HashMap<>(changedThrottles);
    changed.put(nodeId, throttles);
    return new ClusterSettings(
        profile, basePort, throttled, changed, hosts, localHost, retiredNodeIds);
  }

  ClusterSettings withProfile(Profile newProfile) {
    return new ClusterSettings(
        newProfile, basePort, throttled, changedThrottles, hosts, localHost, retiredNodeIds);
  }

  ClusterSettings withRetiredNode(String nodeId) {
    List<String> retired = Stream.concat(retiredNodeIds.stream(), Stream.of(nodeId)).toList();
    return new ClusterSettings(
        profile, basePort, throttled, changedThrottles, hosts, localHost, retired);
  }
}
