/** A whole cluster in one JVM, for tests and for the fault and differential checks. */
package dev.trivet.testcluster;
