/** Running and recent queries and the usage of workers, for system tables and the web page. */
package dev.trivet.session.monitoring;
