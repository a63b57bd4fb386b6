/** Checks that no large statement ends a node or makes a small join of another session fail. */
package dev.trivet.benchmark.memory;
