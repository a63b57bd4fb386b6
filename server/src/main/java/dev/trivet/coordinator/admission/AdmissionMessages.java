package dev.trivet.coordinator.admission;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls between the coordinators' {@link AdmissionService}s. */
final class AdmissionMessages {
  private AdmissionMessages() {}

  /** A query's relation to the cluster-wide lock that serializes suspects of worker crashes. */
  enum SuspectLock {
    NONE,
    REQUESTED,
    HELD
  }

  /**
   * A queued or running query.
   *
   * @param rank null while the query is queued
   */
  record Claim(
      long queryId,
      Demand demand,
      double ageSeconds,
      @Nullable Double rank,
      SuspectLock suspectLock) {}

  /**
   * All queries of one coordinator. Calls are not ordered, so a report has a sequence number.
   *
   * @param leaderId the only coordinator whose reply the sender applies; null if it knows no leader
   */
  @MessageId("admission.report")
  record Report(
      String coordinatorId,
      long incarnation,
      long sequenceNumber,
      @Nullable String leaderId,
      List<Claim> claims)
      implements Request<Grants> {}

  /**
   * The ranks of the reporting coordinator's admitted queries, by query identifier.
   *
   * @param preemptibleIds for each of those queries, the ones whose memory it may take
   * @param lockHolderIds the queries that hold the {@link SuspectLock}; several only after a
   *     partition
   */
  record Grants(
      Map<Long, Double> ranks, Map<Long, Set<Long>> preemptibleIds, List<Long> lockHolderIds) {}

  /** Asks a coordinator to report at once, because the leader has new grants for it. */
  @MessageId("admission.request_report")
  record RequestReport() implements Request<Boolean> {}
}
