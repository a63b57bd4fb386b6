/**
 * Compares the planner's choice with forced strategies, with single optimizations disabled, and
 * with the plans for other hardware.
 */
package dev.trivet.benchmark.shapes;
