package dev.trivet.coordinator.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Weighted fair queueing between users. A user's credit is the service that weighted processor
 * sharing would have given it, less the service that it got, both divided by its weight. Not
 * thread-safe.
 */
final class UserCredits {
  /** The only user is charged as if it had this share, since another may arrive at any time. */
  private static final double ONLY_USER_SHARE = 0.5;

  private final Map<Long, Double> creditsById = new HashMap<>();

  /**
   * Records that {@code servedUserId} was served for {@code seconds}.
   *
   * @param demands of all queued and running queries; a user without one loses its credit
   */
  void addService(long servedUserId, double seconds, List<Demand> demands) {
    Map<Long, List<Demand>> demandsByUser =
        demands.stream().collect(Collectors.groupingBy(demand -> demand.user().userId()));
    creditsById.keySet().retainAll(demandsByUser.keySet());
    double totalWeight = demandsByUser.values().stream().mapToDouble(UserCredits::getWeight).sum();
    double gain = (demandsByUser.size() == 1 ? ONLY_USER_SHARE : 1) * seconds / totalWeight;
    demandsByUser.forEach(
        (userId, own) -> {
          double credit =
              getCredit(userId) + gain - (userId == servedUserId ? seconds / getWeight(own) : 0);
          creditsById.put(userId, Math.max(credit, -computeMaxDebtSeconds(own) / getWeight(own)));
        });
  }

  /** Returns the virtual time from now at which {@code user} is due {@code workSeconds} more. */
  double computeFinishTime(UserShare user, double workSeconds) {
    return workSeconds / user.weight() - getCredit(user.userId());
  }

  /** A new user's query may thus pass one typical query of a backlog, but no user's only query. */
  private static double computeMaxDebtSeconds(List<Demand> own) {
    return own.size() == 1
        ? 0
        : own.stream()
            .mapToDouble(Demand::predictedSeconds)
            .sorted()
            .toArray()[(own.size() - 1) / 2];
  }

  private static int getWeight(List<Demand> own) {
    return own.getFirst().user().weight();
  }

  private double getCredit(long userId) {
    return creditsById.getOrDefault(userId, 0.0);
  }
}
