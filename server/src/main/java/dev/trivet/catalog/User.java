package dev.trivet.catalog;

/**
 * A login.
 *
 * @param verifier the password in PostgreSQL's stored form, {@code
 *     SCRAM-SHA-256$iterations:salt$storedKey:serverKey}
 */
public record User(String name, String verifier, boolean superuser, boolean readOnly) {}
