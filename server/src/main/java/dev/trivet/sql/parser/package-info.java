/**
 * Parses PostgreSQL's syntax with the ANTLR grammar in {@code src/main/antlr4}, and converts the
 * parse tree to the records of {@code ast}. Common syntax that Trivet does not implement is in the
 * grammar too, so that it is refused by name and never misread.
 */
package dev.trivet.sql.parser;
