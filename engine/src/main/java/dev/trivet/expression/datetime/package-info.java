/** Dates, timestamps, intervals and time zones: arithmetic, fields, input and output. */
package dev.trivet.expression.datetime;
