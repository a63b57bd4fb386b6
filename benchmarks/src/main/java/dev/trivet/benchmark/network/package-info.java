/**
 * Measures what machines deliver for all-to-all traffic over plain TCP sockets, as the limit of an
 * exchange. No byte passes the engine's transport.
 */
package dev.trivet.benchmark.network;
