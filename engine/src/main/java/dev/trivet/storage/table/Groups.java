package dev.trivet.storage.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Cuts lists into groups of consecutive elements. */
public final class Groups {
  private Groups() {}

  /** Returns groups whose weights sum to at most {@code maxWeight}, or that have one element. */
  public static <T> List<List<T>> cutByWeight(
      List<T> elements, ToLongFunction<T> getWeight, long maxWeight) {
    List<List<T>> groups = new ArrayList<>();
    long groupWeight = 0;
    for (T element : elements) {
      long weight = getWeight.applyAsLong(element);
      if (groups.isEmpty() || groupWeight + weight > maxWeight) {
        groups.add(new ArrayList<>());
        groupWeight = 0;
      }
      groups.getLast().add(element);
      groupWeight += weight;
    }
    return groups;
  }
}
