/**
 * Joins in slices of the stored order.
 *
 * <p>A <em>slice</em> is the part of a probe scan whose key columns lie within one set of ranges.
 * Its joins build only the rows within those ranges, and drop them when the slice ends. {@link
 * dev.trivet.execution.slice.SliceRegion} finds in a plan which ranges could restrict which builds,
 * and {@link dev.trivet.execution.slice.SlicePlanner} chooses the ranges from the page bounds of
 * all workers. Any choice is exact: a row outside the ranges belongs to a residual slice.
 *
 * <p>Within a slice, integer keys span few codes. {@link dev.trivet.execution.slice.FetchJoin} then
 * replaces an exchange of rows by one bitmap of keys, and one reply, for each owner.
 *
 * <p>journal/slices.md has the arguments and the measurements.
 */
package dev.trivet.execution.slice;
