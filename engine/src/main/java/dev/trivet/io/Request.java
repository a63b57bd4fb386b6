package dev.trivet.io;

/**
 * A record that names a remote procedure and holds its arguments.
 *
 * @param <R> the response type; {@link Void} for none
 */
public interface Request<R> {}
