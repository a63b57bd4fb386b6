package dev.trivet.io.message;

/**
 * A record that names a remote procedure and holds its arguments. It needs a {@link MessageId}.
 *
 * @param <R> the response type; {@link Void} for none
 */
public interface Request<R> {}
