/** The limits under which storage uses memory, disks and peers. */
package dev.trivet.storage.resource;
