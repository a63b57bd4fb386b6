/**
 * The tables of {@code pg_catalog}, {@code information_schema} and {@code system}, and the catalog
 * functions, which clients read to learn the schema. Depends on {@code catalog}, {@code sql} and
 * the engine.
 *
 * <p>The columns and functions are data, in {@code tables.properties} and {@code
 * functions.properties}. Rows are computed from the statement's snapshot when the binder asks for
 * them, and clients' queries then run like any other: no query text is recognized.
 */
package dev.trivet.pgcatalog;
