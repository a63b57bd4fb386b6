/**
 * What coordinators and workers both know of a table: its layout, loads and replicas, and the
 * requests that change them.
 */
package dev.trivet.storage.table;
