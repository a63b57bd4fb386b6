/** The bytes of a section: row groups, column chunks, their indexes and checksums. Does no I/O. */
package dev.trivet.storage.format;
