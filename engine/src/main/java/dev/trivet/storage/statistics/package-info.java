/** The mergeable statistics that loads collect for the optimizer. */
package dev.trivet.storage.statistics;
