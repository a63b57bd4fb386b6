package dev.trivet.exchange;

import dev.trivet.columnar.Field;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Routing;
import java.util.List;

/**
 * One exchange of a fragment. It must be the same on every worker.
 *
 * @param keyIndexes the positions in {@code fields} of the keys of a {@link Routing.Hash}
 * @param sharerCount the exchanges that start together with this one, itself included; 0 if
 *     unknown. Each takes its share of the buffers in one step, and no more.
 * @param meter is charged for the bytes that this worker sends or relays
 */
public record ExchangeSpec(
    int id,
    List<Field> fields,
    Routing routing,
    int[] keyIndexes,
    int sharerCount,
    WorkMeter meter,
    SecondOwners.Role secondOwnerRole) {
  public ExchangeSpec(
      int id,
      List<Field> fields,
      Routing routing,
      int[] keyIndexes,
      int sharerCount,
      WorkMeter meter) {
    this(id, fields, routing, keyIndexes, sharerCount, meter, SecondOwners.Role.NONE);
  }

  public ExchangeSpec(int id, List<Field> fields, Routing routing, int[] keyIndexes) {
    this(id, fields, routing, keyIndexes, 0, WorkMeter.NONE);
  }
}
