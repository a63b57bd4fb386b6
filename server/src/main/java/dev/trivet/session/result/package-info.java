/** A statement's result, and the client that receives it. */
package dev.trivet.session.result;
