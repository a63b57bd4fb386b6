/** Typed calls and one-way messages between nodes, and their serialization. */
package dev.trivet.io.rpc;
