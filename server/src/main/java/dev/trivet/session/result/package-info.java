/** The results of statements, and the client that receives them. */
package dev.trivet.session.result;
