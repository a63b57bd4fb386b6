package dev.trivet.execution.slice;

import dev.trivet.columnar.Domain;
import dev.trivet.exchange.PeerMessages;
import java.util.Arrays;
import java.util.Collection;

/** A closed range of longs for each slice. A new range is empty. */
final class Ranges {
  /** Each minimum, and then the complement of its maximum, so that a union is a minimum. */
  private final long[] bounds;

  Ranges(int count) {
    bounds = new long[2 * count];
    Arrays.fill(bounds, Long.MAX_VALUE);
  }

  /** Replaces each element of {@code local} with its union over all workers, in one reduction. */
  static void uniteOverWorkers(Collection<Ranges> local, PeerMessages peers, int tag) {
    long[] values = local.stream().flatMapToLong(ranges -> Arrays.stream(ranges.bounds)).toArray();
    long[] united = values.length == 0 ? values : peers.reduceValues(tag, values, Math::min);
    int offset = 0;
    for (Ranges ranges : local) {
      System.arraycopy(united, offset, ranges.bounds, 0, ranges.bounds.length);
      offset += ranges.bounds.length;
    }
  }

  int getCount() {
    return bounds.length / 2;
  }

  long getMinimum(int index) {
    return bounds[2 * index];
  }

  long getMaximum(int index) {
    return ~bounds[2 * index + 1];
  }

  boolean isEmpty(int index) {
    return getMinimum(index) > getMaximum(index);
  }

  boolean contains(int index, long minimum, long maximum) {
    return getMinimum(index) <= minimum && maximum <= getMaximum(index);
  }

  /** Returns how many values of {@code domain} the range contains. */
  double countValues(int index, Domain domain) {
    double minimum = (double) Math.max(getMinimum(index), domain.minimum());
    return Math.max(0, (double) Math.min(getMaximum(index), domain.maximum()) - minimum + 1);
  }

  void extend(int index, long minimum, long maximum) {
    bounds[2 * index] = Math.min(bounds[2 * index], minimum);
    bounds[2 * index + 1] = Math.min(bounds[2 * index + 1], ~maximum);
  }
}
