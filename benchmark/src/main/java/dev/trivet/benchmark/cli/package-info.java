/** The commands {@code trivet benchmark} and {@code trivet demo}. */
package dev.trivet.benchmark.cli;
