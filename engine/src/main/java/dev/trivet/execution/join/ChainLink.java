package dev.trivet.execution.join;

import java.util.function.IntConsumer;

/**
 * Permits a lookup join to leave its unmatched rows in a batch, because the next operator is a join
 * that drops each row with a NULL key. A chain of joins then copies its columns once, at its end.
 * The other columns of such a row have arbitrary values, which may lie outside their domains.
 *
 * @param keyIndex the output column that is a key of the next join, of a long type; it is set to
 *     NULL in each unmatched row
 * @param minMatchFraction a batch with fewer matches is filtered as usual
 * @param onUnmatchedRows receives the number of such rows after each batch that had any
 */
public record ChainLink(int keyIndex, double minMatchFraction, IntConsumer onUnmatchedRows) {}
