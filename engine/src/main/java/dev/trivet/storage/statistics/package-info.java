/** The statistics and the sample that a load collects for the optimizer. */
package dev.trivet.storage.statistics;
