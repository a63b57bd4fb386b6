/**
 * The {@code trivet} command line. A command parses its options, calls one other package and prints
 * the result.
 */
package dev.trivet.cli;
