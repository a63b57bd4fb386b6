/**
 * Table data on workers: the load path, the file format, scans and replica repair. Depends on
 * {@code columnar} and {@code io}.
 *
 * <p>The unit of storage is a section: the rows of one load in one bucket. Sections are immutable,
 * and both replicas hold the same bytes. Workers know nothing about commits; a {@link
 * dev.trivet.storage.table.TableVersion} from the catalog names the sections that a scan must read.
 * See docs/internals/storage.md.
 */
package dev.trivet.storage;
