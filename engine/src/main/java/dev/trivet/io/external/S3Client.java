package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests for the names below a prefix of an S3 bucket, and repeats one after a transient
 * failure. Thread-safe.
 */
final class S3Client {
  static final int NOT_FOUND = 404;
  private static final Pattern PATH = Pattern.compile("s3://([\\w.-]+)(?:/+(.*?))?/*");
  private static final Pattern LINE_BREAK = Pattern.compile("[\\r\\n]");

  private static final Pattern ERROR_ELEMENT = Pattern.compile("<(Code|Message)>([^<]*)");

  private final Client client;
  private final String bucket;
  private final String prefix;

  S3Client(StoreLocation location) {
    Matcher path = PATH.matcher(location.path());
    Map<String, String> options = location.options();
    String region = options.getOrDefault(StoreLocation.REGION, "us-east-1");
    String endpoint =
        options.getOrDefault(
            StoreLocation.ENDPOINT, "https://s3.%s.amazonaws.com".formatted(region));
    // The JDK's error would quote the header, which holds credentials.
    for (String name :
        List.of(StoreLocation.REGION, StoreLocation.ACCESS_KEY, StoreLocation.SESSION_TOKEN)) {
      checkArgument(
          !LINE_BREAK.matcher(options.getOrDefault(name, "")).find(),
          "the S3 option %s contains a line break".formatted(name));
    }
    checkArgument(
        path.matches(), "\"%s\" is not of the form s3://bucket/prefix".formatted(location));
    checkArgument(
        endpoint.matches("https?://[^/\\s]+/?") && isValidUrl(endpoint),
        "the S3 option endpoint_url or region does not give a URL of the form https://host:port");
    String accessKey = options.get(StoreLocation.ACCESS_KEY);
    String secretKey = options.get(StoreLocation.SECRET_KEY);
    String token = options.get(StoreLocation.SESSION_TOKEN);
    checkArgument(
        accessKey != null && secretKey != null,
        location + " needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    bucket = path.group(1);
    prefix = path.group(2) == null || path.group(2).isEmpty() ? "" : path.group(2) + "/";
    client =
        Client.s3()
            .region(region)
            .credentials(
                token == null
                    ? Credentials.of(accessKey, secretKey)
                    : Credentials.of(accessKey, secretKey, token))
            .baseUrlFactory((_, _) -> removeDefaultPort(endpoint))
            .httpClient(new S3Transport())
            .retryMaxAttempts(1)
            .retryException(_ -> false)
            .build();
  }

  Request createRequest(String name, HttpMethod method) {
    return client
        .path(bucket, prefix + name)
        .method(method)
        .header("Content-Type", "application/octet-stream");
  }

  /** Returns a PUT of an object or a part. A bucket with Object Lock requires its checksum. */
  Request createUploadRequest(String name, byte[] body) {
    try {
      byte[] digest = MessageDigest.getInstance("MD5").digest(body);
      return createRequest(name, HttpMethod.PUT)
          .header("Content-MD5", Base64.getEncoder().encodeToString(digest))
          .requestBody(body);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks MD5", e);
    }
  }

  /** Runs {@code operation}, which sends one idempotent request, with {@link S3Retry}. */
  <T> T runOperation(String verb, String name, Supplier<T> operation) {
    try {
      return S3Retry.callWithRetries(operation);
    } catch (ServiceException | UncheckedIOException | XmlParseException e) {
      throw new TrivetException(
          e instanceof ServiceException refusal && refusal.statusCode() == NOT_FOUND
              ? SqlState.UNDEFINED_FILE
              : SqlState.IO_ERROR,
          "could not %s s3://%s/%s: %s"
              .formatted(
                  verb,
                  bucket,
                  prefix + name,
                  omitRequestDetails(
                      String.valueOf(e.getCause() == null ? e.getMessage() : e.getCause()))),
          e);
    }
  }

  /** Returns a listing request for the names that start with {@code namePrefix}. */
  Request createListRequest(String namePrefix) {
    return client.path(bucket).query("prefix", prefix + namePrefix).query("encoding-type", "url");
  }

  /** Returns the name of an entry in a listing. Not every store encodes the keys as requested. */
  String getName(XmlElement page, XmlElement entry) {
    String key = entry.content("Key");
    boolean isEncoded =
        page.childrenWithName("EncodingType").stream()
            .anyMatch(type -> type.content().equals("url"));
    return (isEncoded ? URLDecoder.decode(key, StandardCharsets.UTF_8) : key)
        .substring(prefix.length());
  }

  /** Returns the objects whose names start with {@code namePrefix}. It fetches pages lazily. */
  Stream<S3Object> streamObjects(String namePrefix) {
    return Stream.iterate(
            fetchPage(namePrefix, null), Objects::nonNull, page -> fetchNextPage(namePrefix, page))
        .flatMap(
            page ->
                page.childrenWithName("Contents").stream()
                    .map(
                        entry ->
                            new S3Object(
                                getName(page, entry),
                                Long.parseLong(entry.content("Size").strip()),
                                entry.content("ETag").strip())));
  }

  Optional<S3Object> findObject(String name) {
    return runOperation(
        "inspect",
        name,
        () -> {
          Response response = createRequest(name, HttpMethod.HEAD).response();
          return response.statusCode() == NOT_FOUND
              ? Optional.empty()
              : Optional.of(
                  new S3Object(
                      name,
                      Long.parseLong(
                          requireSuccess(response).firstHeader("Content-Length").orElseThrow()),
                      response.firstHeader("ETag").orElse("")));
        });
  }

  Request createRangeRequest(String name, long offset, int length) {
    return createRequest(name, HttpMethod.GET)
        .header("Range", "bytes=" + offset + "-" + (offset + length - 1));
  }

  /** The JDK omits a default port from the Host header, which the signature covers. */
  static String removeDefaultPort(String endpoint) {
    return endpoint.replaceFirst("^(http://.*):0*80/?$|^(https://.*):0*443/?$", "$1$2");
  }

  /** Keeps the whitespace of keys. S3 may report a failure in a response of status 200. */
  static XmlElement receiveXml(Request request) {
    String text = request.responseAsUtf8();
    XmlElement root = XmlElement.parse(text, /* ignoreLeadingAndTrailingWhitespace= */ false);
    if (root.name().equals("Error")) {
      throw new ServiceException(HttpURLConnection.HTTP_OK, text);
    }
    return root;
  }

  static Response requireSuccess(Response response) {
    if (!response.isOk()) {
      throw new ServiceException(response.statusCode(), response.contentUtf8());
    }
    return response;
  }

  private XmlElement fetchPage(String namePrefix, @Nullable String token) {
    Request request = createListRequest(namePrefix).query("list-type", "2");
    if (token != null) {
      request.query("continuation-token", token);
    }
    return runOperation("list", namePrefix, () -> receiveXml(request));
  }

  private @Nullable XmlElement fetchNextPage(String namePrefix, XmlElement page) {
    return page.content("IsTruncated").strip().equals("true")
        ? fetchPage(namePrefix, page.content("NextContinuationToken"))
        : null;
  }

  /** The other elements of an error's body may repeat the access key and the session token. */
  private static String omitRequestDetails(String message) {
    int bodyStart = message.indexOf('<');
    return bodyStart < 0
        ? message
        : message.substring(0, bodyStart)
            + ERROR_ELEMENT
                .matcher(message)
                .results()
                .map(element -> element.group(2))
                .collect(Collectors.joining(": "));
  }

  /** The parser's error quotes a part of {@code url}, which may be a misquoted credential. */
  private static boolean isValidUrl(String url) {
    try {
      var _ = new URI(url).toURL();
      return true;
    } catch (URISyntaxException | MalformedURLException _) {
      return false;
    }
  }

  private static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
