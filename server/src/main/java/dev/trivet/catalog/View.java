package dev.trivet.catalog;

import java.util.List;

/**
 * A named query. Tables and views share one namespace.
 *
 * @param sql the text of the query
 * @param dependencies the names of the tables and views that the query reads
 */
public record View(String name, String sql, List<String> columnNames, List<String> dependencies) {}
