/** The services of a coordinator: membership, transactions, admission, queries and maintenance. */
package dev.trivet.coordinator;
