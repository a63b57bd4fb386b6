/** Links, sockets and authenticated sessions, which deliver frames in order or fail. */
package dev.trivet.io.network;
