/** The definitions of session settings, and the values that one session gives them. */
package dev.trivet.session.settings;
