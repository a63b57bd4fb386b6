/** The requests with which a launcher reads the counters of a node and injects faults. */
package dev.trivet.io.control;
