/** What a session keeps between statements: its login, transaction, named objects and memory. */
package dev.trivet.session.state;
