/** The commands {@code trivet demo} and {@code trivet benchmark}. */
package dev.trivet.benchmark.cli;
