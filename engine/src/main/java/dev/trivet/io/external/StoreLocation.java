package dev.trivet.io.external;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Where an {@link ObjectStore} is. No node takes a credential from its own environment.
 *
 * @param path an absolute directory, or {@code s3://bucket/prefix}
 * @param options the values of some {@link #S3_OPTIONS}
 */
public record StoreLocation(String path, Map<String, String> options) {
  public static final String S3_SCHEME = "s3://";
  public static final String ENDPOINT = "endpoint_url";
  public static final String REGION = "region";
  static final String ACCESS_KEY = "access_key_id";
  static final String SECRET_KEY = "secret_access_key";
  static final String SESSION_TOKEN = "session_token";

  /** Named as the environment variables of AWS's tools, without their prefix. */
  public static final List<String> S3_OPTIONS =
      List.of(ENDPOINT, REGION, ACCESS_KEY, SECRET_KEY, SESSION_TOKEN);

  /** Performs no I/O. */
  public ObjectStore openStore() {
    if (path.startsWith(S3_SCHEME)) {
      return new S3Store(this);
    }
    if (!path.startsWith("/")) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is neither an absolute path nor s3://bucket/prefix".formatted(path));
    }
    return new DirectoryStore(Path.of(path));
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return path;
  }
}
