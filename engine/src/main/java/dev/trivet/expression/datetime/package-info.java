/** Calendars, intervals and time zones, and their text forms. */
package dev.trivet.expression.datetime;
