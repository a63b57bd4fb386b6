/**
 * The calibration of a node's disks, link and CPU, and the requests that read its counters, change
 * its throttles and inject faults.
 */
package dev.trivet.io.control;
