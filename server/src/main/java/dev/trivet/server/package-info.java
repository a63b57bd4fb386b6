/** Assembles a coordinator from its services. May depend on every package of this module. */
package dev.trivet.server;
