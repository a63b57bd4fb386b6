/**
 * Runs SQLite's sqllogictest suite, whose files hold statements, queries and expected results,
 * against any server that speaks PostgreSQL's protocol. Depends on {@code loader} for connections.
 */
package dev.trivet.benchmark.logic;
