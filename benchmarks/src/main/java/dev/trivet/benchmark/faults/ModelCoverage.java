package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.faults.TableModel.Operation;
import java.util.List;

/** What the requests of the {@link ModelClient}s of a history cover. */
public record ModelCoverage(
    long hitCount,
    long incrementalCount,
    long pastAnswerCount,
    long undropCount,
    long restoreCount,
    long expiredCount) {
  static final ModelCoverage NONE = new ModelCoverage(0, 0, 0, 0, 0, 0);

  static ModelCoverage countRequests(List<Event> events) {
    List<Event.ModelRead> reads = History.selectEvents(events, Event.ModelRead.class);
    List<Event.ModelWrite> writes = History.selectEvents(events, Event.ModelWrite.class);
    return new ModelCoverage(
        reads.stream().filter(read -> read.outcomes().second().equals(CacheOutcomes.HIT)).count(),
        reads.stream()
            .filter(read -> read.outcomes().first().equals(CacheOutcomes.INCREMENTAL))
            .count(),
        reads.stream().filter(read -> read.isPast() && read.call().error() == null).count(),
        countAcknowledged(writes, Operation.UNDROP),
        countAcknowledged(writes, Operation.RESTORE),
        reads.stream().filter(Event.ModelRead::hasExpired).count()
            + writes.stream().filter(Event.ModelWrite::hasExpired).count());
  }

  @Override
  public String toString() {
    return "%d cache hits, %d incremental answers, %d answers of AS OF, %d undrops, %d restores, %d expired requests"
        .formatted(
            hitCount, incrementalCount, pastAnswerCount, undropCount, restoreCount, expiredCount);
  }

  private static long countAcknowledged(List<Event.ModelWrite> writes, Operation operation) {
    return writes.stream()
        .filter(write -> write.operation() == operation && write.isAcknowledged())
        .count();
  }
}
