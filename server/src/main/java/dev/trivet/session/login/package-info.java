/** The role that a session authenticated as, and the limit on failed logins. */
package dev.trivet.session.login;
