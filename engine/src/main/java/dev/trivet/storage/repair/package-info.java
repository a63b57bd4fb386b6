/**
 * Reads from the other replica, and the verification, copying, recovery and erasure of sections.
 */
package dev.trivet.storage.repair;
