package dev.trivet.exchange;

import dev.trivet.columnar.Field;
import dev.trivet.plan.Routing;
import java.util.List;

/**
 * One exchange of a fragment. It must be the same on every worker.
 *
 * @param keyIndexes the positions in {@code fields} of the keys of a {@link Routing.Hash}
 */
public record ExchangeSpec(int id, List<Field> fields, Routing routing, int[] keyIndexes) {}
