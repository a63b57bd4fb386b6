package dev.trivet.sql.parser;

import dev.trivet.sql.ast.Statement;

/** A statement and its part of the source text. */
public record ParsedStatement(Statement statement, String text) {}
