/** What a remote procedure declares, and the serialization of messages and stored records. */
package dev.trivet.io.message;
