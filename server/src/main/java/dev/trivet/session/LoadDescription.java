package dev.trivet.session;

import dev.trivet.columnar.MultisetHash;
import dev.trivet.plan.Expression;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to compute the checksum of a load, also of a skipped one.
 *
 * @param columns as the input must have them: one with a default may be NULL
 * @param defaults by column index
 * @param hashScheme null if the load has no label
 */
public record LoadDescription(
    List<ColumnLayout> columns,
    Map<Integer, Expression> defaults,
    MultisetHash.@Nullable Scheme hashScheme) {}
