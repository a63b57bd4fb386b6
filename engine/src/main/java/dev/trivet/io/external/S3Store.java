package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.MaxAttemptsExceededException;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Objects below a prefix of an S3 bucket. The client repeats a request after a transient failure.
 */
final class S3Store implements ObjectStore {
  private static final Pattern PATH = Pattern.compile("s3://([\\w.-]+)(?:/+(.*?))?/*");

  /** S3's limits of a multipart upload. */
  private static final int MIN_PART_BYTES = 5 << 20;

  private static final int MAX_PART_COUNT = 10_000;
  private static final int NOT_FOUND = 404;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final Client client;
  private final String bucket;
  private final String prefix;

  S3Store(StoreLocation location) {
    Matcher path = PATH.matcher(location.path());
    Map<String, String> options = location.options();
    String region = options.getOrDefault(StoreLocation.REGION, "us-east-1");
    String endpoint =
        options.getOrDefault(
            StoreLocation.ENDPOINT, "https://s3.%s.amazonaws.com".formatted(region));
    checkArgument(
        path.matches(), "\"%s\" is not of the form s3://bucket/prefix".formatted(location));
    checkArgument(
        endpoint.matches("https?://[^/\\s]+/?"),
        "the S3 endpoint \"%s\" is not of the form https://host:port".formatted(endpoint));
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
            .baseUrlFactory((_, _) -> endpoint.endsWith("/") ? endpoint : endpoint + "/")
            .build();
  }

  @Override
  public void writeObject(String name, long length, InputStream content) {
    var _ =
        runOperation(
            "write",
            name,
            () ->
                length <= MIN_PART_BYTES
                    ? createRequest(name, HttpMethod.PUT)
                        .requestBody(readPart(content, length))
                        .responseAsBytes()
                    : uploadParts(name, length, content));
  }

  /** The HTTP client copies a request's body. */
  @Override
  public long getWriteBufferBytes(long length) {
    return 2 * Math.min(length, getPartBytes(length));
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    return length == 0
        ? new byte[0]
        : runOperation(
            "read",
            name,
            () -> {
              Response response =
                  createRequest(name, HttpMethod.GET)
                      .header("Range", "bytes=" + offset + "-" + (offset + length - 1))
                      .response();
              return response.statusCode() == RANGE_NOT_SATISFIABLE
                  ? new byte[0]
                  : requireSuccess(response).content();
            });
  }

  @Override
  public OptionalLong findSize(String name) {
    return runOperation(
        "inspect",
        name,
        () -> {
          Response response = createRequest(name, HttpMethod.HEAD).response();
          return response.statusCode() == NOT_FOUND
              ? OptionalLong.empty()
              : OptionalLong.of(
                  Long.parseLong(
                      requireSuccess(response).firstHeader("Content-Length").orElseThrow()));
        });
  }

  @Override
  public List<String> listObjects(String directory) {
    String keyPrefix = prefix + directory + "/";
    return runOperation(
        "list",
        directory,
        () -> {
          List<String> names = new ArrayList<>();
          List<XmlElement> tokens = List.of();
          do {
            Request request =
                client.path(bucket).query("list-type", "2").query("prefix", keyPrefix);
            tokens.forEach(token -> request.query("continuation-token", token.content()));
            XmlElement page = request.responseAsXml();
            page.childrenWithName("Contents")
                .forEach(entry -> names.add(entry.content("Key").substring(keyPrefix.length())));
            tokens =
                page.content("IsTruncated").equals("true")
                    ? page.childrenWithName("NextContinuationToken")
                    : List.of();
          } while (!tokens.isEmpty());
          return names.stream().sorted().toList();
        });
  }

  @Override
  public void deleteObject(String name) {
    var _ =
        runOperation(
            "delete", name, () -> createRequest(name, HttpMethod.DELETE).responseAsBytes());
  }

  private XmlElement uploadParts(String name, long length, InputStream content) {
    String uploadId =
        createRequest(name, HttpMethod.POST).query("uploads").responseAsXml().content("UploadId");
    try {
      Xml parts = Xml.create("CompleteMultipartUpload");
      long partBytes = getPartBytes(length);
      for (long offset = 0; offset < length; offset += partBytes) {
        String number = Long.toString(offset / partBytes + 1);
        Response response =
            createRequest(name, HttpMethod.PUT)
                .query("partNumber", number)
                .query("uploadId", uploadId)
                .requestBody(readPart(content, Math.min(partBytes, length - offset)))
                .response();
        parts
            .element("Part")
            .element("PartNumber")
            .content(number)
            .up()
            .element("ETag")
            .content(requireSuccess(response).firstHeader("ETag").orElseThrow());
      }
      XmlElement result =
          createRequest(name, HttpMethod.POST)
              .query("uploadId", uploadId)
              .requestBody(parts.toString())
              .responseAsXml();
      // S3 reports a failure of this request in the body of a successful response.
      if (result.name().equals("Error")) {
        throw new ServiceException(200, result.toString());
      }
      return result;
    } catch (RuntimeException e) {
      var _ = createRequest(name, HttpMethod.DELETE).query("uploadId", uploadId).response();
      throw e;
    }
  }

  private Request createRequest(String name, HttpMethod method) {
    return client
        .path(bucket, prefix + name)
        .method(method)
        .header("Content-Type", "application/octet-stream");
  }

  private <T> T runOperation(String verb, String name, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (ServiceException
        | MaxAttemptsExceededException
        | UncheckedIOException
        | XmlParseException e) {
      throw new TrivetException(
          e instanceof ServiceException refusal && refusal.statusCode() == NOT_FOUND
              ? SqlState.UNDEFINED_FILE
              : SqlState.IO_ERROR,
          "could not %s s3://%s/%s: %s"
              .formatted(
                  verb,
                  bucket,
                  prefix + name,
                  e.getCause() == null ? e.getMessage() : e.getCause()),
          e);
    }
  }

  private static long getPartBytes(long length) {
    return Math.max(MIN_PART_BYTES, Math.ceilDiv(length, MAX_PART_COUNT));
  }

  private static byte[] readPart(InputStream content, long length) {
    try {
      byte[] part = new byte[Math.toIntExact(length)];
      new DataInputStream(content).readFully(part);
      return part;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Response requireSuccess(Response response) {
    if (!response.isOk()) {
      throw new ServiceException(response.statusCode(), response.contentUtf8());
    }
    return response;
  }

  private static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
