/** The text input and output of every type. */
package dev.trivet.expression.text;
