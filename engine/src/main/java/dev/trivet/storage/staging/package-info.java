/** The rows of unsealed loads on a worker, in memory or in spill files. */
package dev.trivet.storage.staging;
