package dev.trivet.session.result;

import java.time.ZoneId;
import java.util.List;

/**
 * How the rows of a result are sent.
 *
 * @param binary whether each column is in binary form, and not text
 * @param zone the time zone in which a TIMESTAMPTZ is printed
 */
public record RowFormat(List<ResultColumn> columns, boolean[] binary, ZoneId zone) {}
