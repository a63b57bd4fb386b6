/**
 * The order in which queries and loads get disks, links and cores, and the accounts of their work.
 */
package dev.trivet.io.scheduling;
