/** Durable files that are striped over the disks of a node, and their recovery at startup. */
package dev.trivet.storage.file;
