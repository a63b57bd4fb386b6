package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ServiceException;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;

/** Objects below a prefix of an S3 bucket. */
final class S3Store implements ObjectStore {

  /** S3's limits of a multipart upload. */
  private static final int MIN_PART_BYTES = 5 << 20;

  private static final int MAX_PART_COUNT = 10_000;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Client client;

  S3Store(StoreLocation location) {
    client = new S3Client(location);
  }

  @Override
  public void writeObject(String name, long length, InputStream content) {
    var _ =
        client.runOperation(
            "write",
            name,
            () ->
                length <= MIN_PART_BYTES
                    ? client
                        .createRequest(name, HttpMethod.PUT)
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
        : client.runOperation(
            "read",
            name,
            () -> {
              Response response = client.createRangeRequest(name, offset, length).response();
              return response.statusCode() == RANGE_NOT_SATISFIABLE
                  ? new byte[0]
                  : S3Client.requireSuccess(response).content();
            });
  }

  @Override
  public OptionalLong findSize(String name) {
    return client.findObject(name).stream().mapToLong(S3Object::sizeBytes).findFirst();
  }

  @Override
  public List<String> listObjects(String directory) {
    String namePrefix = directory + "/";
    return client.listObjects(namePrefix).stream()
        .map(object -> object.name().substring(namePrefix.length()))
        .sorted()
        .toList();
  }

  @Override
  public void deleteObject(String name) {
    var _ =
        client.runOperation(
            "delete", name, () -> client.createRequest(name, HttpMethod.DELETE).responseAsBytes());
  }

  private XmlElement uploadParts(String name, long length, InputStream content) {
    String uploadId =
        client
            .createRequest(name, HttpMethod.POST)
            .query("uploads")
            .responseAsXml()
            .content("UploadId");
    try {
      Xml parts = Xml.create("CompleteMultipartUpload");
      long partBytes = getPartBytes(length);
      for (long offset = 0; offset < length; offset += partBytes) {
        String number = Long.toString(offset / partBytes + 1);
        Response response =
            client
                .createRequest(name, HttpMethod.PUT)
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
            .content(S3Client.requireSuccess(response).firstHeader("ETag").orElseThrow());
      }
      XmlElement result =
          client
              .createRequest(name, HttpMethod.POST)
              .query("uploadId", uploadId)
              .requestBody(parts.toString())
              .responseAsXml();
      // S3 reports a failure of this request in the body of a successful response.
      if (result.name().equals("Error")) {
        throw new ServiceException(200, result.toString());
      }
      return result;
    } catch (RuntimeException e) {
      var _ = client.createRequest(name, HttpMethod.DELETE).query("uploadId", uploadId).response();
      throw e;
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
}
