package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ServiceException;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** Reads objects that other programs write, and may replace at any time. Thread-safe. */
public final class S3Reader {
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;

  private final S3Client client;

  public S3Reader(StoreLocation location) {
    client = new S3Client(location);
  }

  /** Returns whether S3 refused the request that caused {@code error} for lack of a permission. */
  public static boolean isAccessDenied(TrivetException error) {
    return error.getCause() instanceof ServiceException refusal
        && refusal.statusCode() == FORBIDDEN;
  }

  public Optional<S3Object> findObject(String name) {
    return client.findObject(name);
  }

  /** Returns the objects whose names start with {@code namePrefix}, without directory markers. */
  public List<S3Object> listObjects(String namePrefix) {
    return client
        .streamObjects(namePrefix)
        .filter(object -> object.sizeBytes() > 0 || !object.name().endsWith("/"))
        .toList();
  }

  /** Returns exactly {@code length} bytes of this version of {@code object}, or throws. */
  public byte[] readRange(S3Object object, long offset, int length) {
    return client.runOperation(
        "read",
        object.name(),
        () -> {
          Response response =
              client
                  .createRangeRequest(object.name(), offset, length)
                  .header("If-Match", object.entityTag())
                  .response();
          if (response.statusCode() == PRECONDITION_FAILED) {
            throw new TrivetException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the object \"%s\" was replaced or deleted after it was listed"
                    .formatted(object.name()));
          }
          byte[] content = S3Client.requireSuccess(response).content();
          if (content.length != length) {
            throw new UncheckedIOException(
                new EOFException(
                    "received %d of the %d bytes at offset %d"
                        .formatted(content.length, length, offset)));
          }
          return content;
        });
  }
}
