/** The descriptions of tables and loads, and the requests, that coordinators and workers share. */
package dev.trivet.storage.table;
