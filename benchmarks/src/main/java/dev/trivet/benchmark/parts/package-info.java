/**
 * Loads Siltmark from many machines at once. They share no file system and no server but the
 * cluster, which holds the plan, the claims and the oracle's partial results. Each part commits
 * under its own load label, so it counts once however many machines run it.
 */
package dev.trivet.benchmark.parts;
