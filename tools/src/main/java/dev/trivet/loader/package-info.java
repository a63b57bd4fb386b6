/**
 * Loads CSV and Parquet files from a client's machine. Depends on the engine and {@code copy}.
 *
 * <p>{@link dev.trivet.loader.FileLoader} begins a load over SQL, cuts the files into splits, and
 * has one thread per core convert splits to batches and write them straight to the workers. Only
 * the statistics pass through a coordinator, and the reply to COMMIT is the acknowledgment.
 *
 * <p>Files are read leniently where only one reading is possible (delimiter, title rows, letter
 * case, digit grouping). A value with two readings is refused, with the option that selects one.
 */
package dev.trivet.loader;
