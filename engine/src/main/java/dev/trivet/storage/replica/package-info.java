/** The rowsets that a worker stores, reads from their other replicas, copies and scrubs. */
package dev.trivet.storage.replica;
