/** Measures the rates of the disks, link and cores of a node. */
package dev.trivet.io.calibration;
