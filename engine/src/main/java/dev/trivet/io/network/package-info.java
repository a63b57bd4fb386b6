/**
 * Connections between nodes: frames, throttled links, authentication, and the RPC client and server
 * behind {@link dev.trivet.io.network.Transport}.
 */
package dev.trivet.io.network;
