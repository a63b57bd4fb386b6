package dev.trivet.exchange;

import dev.trivet.columnar.TrivetException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The exchanges of an attempt's open slices. A peer cannot finish a slice without this worker, so
 * messages arrive early only for as many slices as a worker keeps open.
 */
final class SliceExchanges {
  private final Attempt parent;
  private final Map<Integer, FragmentExchanges> openSlices = new HashMap<>();
  private final Map<Integer, List<Consumer<FragmentExchanges>>> earlyDeliveries = new HashMap<>();
  private final BitSet openedNumbers = new BitSet();

  SliceExchanges(Attempt parent) {
    this.parent = parent;
  }

  FragmentExchanges openSlice(int number, List<ExchangeSpec> specs) {
    var slice =
        new FragmentExchanges(new Attempt(parent, number), specs, () -> removeSlice(number));
    List<Consumer<FragmentExchanges>> deliveries;
    synchronized (this) {
      parent.checkFailure();
      openSlices.put(number, slice);
      openedNumbers.set(number);
      deliveries = earlyDeliveries.remove(number);
    }
    if (deliveries != null) {
      deliveries.forEach(delivery -> delivery.accept(slice));
    }
    return slice;
  }

  /**
   * Runs {@code delivery} once the slice is open. A closed one gets only credits, and drops them.
   */
  void deliver(int number, Consumer<FragmentExchanges> delivery) {
    FragmentExchanges slice;
    synchronized (this) {
      slice = openSlices.get(number);
      if (!openedNumbers.get(number)) {
        earlyDeliveries.computeIfAbsent(number, _ -> new ArrayList<>()).add(delivery);
      }
    }
    if (slice != null) {
      delivery.accept(slice);
    }
  }

  void failSlices(TrivetException error) {
    List<FragmentExchanges> slices;
    synchronized (this) {
      slices = List.copyOf(openSlices.values());
    }
    slices.forEach(slice -> slice.fail(error));
  }

  private synchronized void removeSlice(int number) {
    openSlices.remove(number);
  }
}
