/**
 * A worker's disks, the files that are striped over them, and the store that finds a section in
 * those files.
 */
package dev.trivet.storage.file;
