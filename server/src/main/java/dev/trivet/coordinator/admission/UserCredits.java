package dev.trivet.coordinator.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Weighted fair queueing between users. A user's credit is the service that weighted processor
 * sharing would have given it, less the service that it got, both divided by its weight. It is
 * never negative, so no user pays later for time that nobody else needed. Not thread-safe.
 */
final class UserCredits {
  /** The part of its service by which the credit of the only user falls. */
  private static final double DECAY_RATE = 0.5;

  private final Map<Long, Double> creditsById = new HashMap<>();

  /**
   * Records that {@code servedUserId} was served for {@code seconds}.
   *
   * @param weightsById of all users that have a query; the others lose their credit
   */
  void addService(long servedUserId, double seconds, Map<Long, Integer> weightsById) {
    creditsById.keySet().retainAll(weightsById.keySet());
    double totalWeight = weightsById.values().stream().mapToDouble(Integer::doubleValue).sum();
    double gain = (weightsById.size() == 1 ? 1 - DECAY_RATE : 1) * seconds / totalWeight;
    weightsById.forEach(
        (userId, weight) ->
            creditsById.put(
                userId,
                Math.max(
                    0,
                    getCredit(userId) + gain - (userId == servedUserId ? seconds / weight : 0))));
  }

  /** Returns the virtual time from now at which {@code user} is due {@code workSeconds} more. */
  double computeFinishTime(UserShare user, double workSeconds) {
    return workSeconds / user.weight() - getCredit(user.userId());
  }

  private double getCredit(long userId) {
    return creditsById.getOrDefault(userId, 0.0);
  }
}
