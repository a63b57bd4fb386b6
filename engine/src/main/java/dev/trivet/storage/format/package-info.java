/** The format of a data file: rowsets, row groups, column chunks and their indexes. */
package dev.trivet.storage.format;
