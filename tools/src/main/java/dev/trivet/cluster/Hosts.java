package dev.trivet.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The machines of a cluster that spans several. Nodes go to them round-robin, which spreads each
 * group of a profile evenly.
 *
 * @param coresPerHost the core count of each of {@code workerHosts}
 * @param tlsEnabled whether all ports use the certificate in the cluster's directory
 * @param faultInjection whether the nodes obey requests to throttle, partition or fail
 */
public record Hosts(
    List<String> workerHosts,
    List<String> coordinatorHosts,
    int coresPerHost,
    boolean tlsEnabled,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean faultInjection) {

  String getWorkerHost(int workerIndex) {
    return workerHosts.get(workerIndex % workerHosts.size());
  }

  String getCoordinatorHost(int coordinatorIndex) {
    return coordinatorHosts.get(coordinatorIndex % coordinatorHosts.size());
  }

  List<String> getAllHosts() {
    return Stream.concat(workerHosts.stream(), coordinatorHosts.stream()).distinct().toList();
  }

  void validate(Profile profile) {
    validateNames(workerHosts, profile.getWorkerCount(), "workers");
    validateNames(coordinatorHosts, profile.coordinatorCount(), "coordinators");
    checkArgument(coresPerHost >= 1, "a host needs at least 1 core, not " + coresPerHost);
  }

  private static void validateNames(List<String> names, int nodeCount, String role) {
    for (String name : names) {
      checkArgument(
          name.matches("[A-Za-z0-9][A-Za-z0-9.-]*"),
          "\"" + name + "\" is neither a host name nor an IPv4 address");
    }
    checkArgument(
        names.stream().distinct().count() == names.size(), "a host occurs twice in " + names);
    checkArgument(
        !names.isEmpty() && names.size() <= nodeCount,
        "the profile has %d %s, so it needs 1 to %d hosts for them, not %d"
            .formatted(nodeCount, role, nodeCount, names.size()));
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
