/**
 * The {@code trivet} command line. A command parses its options, calls one other package and prints
 * the result. Nothing depends on this package.
 */
package dev.trivet.cli;
