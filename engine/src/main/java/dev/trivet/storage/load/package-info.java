/** The sending side of a load, which routes rows to the replicas of their buckets. */
package dev.trivet.storage.load;
