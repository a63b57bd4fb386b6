package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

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
  public void writeObject(String name, long length, Content content) {
    if (length > MIN_PART_BYTES) {
      uploadParts(name, length, content);
      return;
    }
    byte[] body = new byte[(int) length];
    copyContent(content, ByteBuffer.wrap(body)::put);
    var _ =
        client.runOperation(
            "write", name, () -> client.createUploadRequest(name, body).responseAsBytes());
  }

  /** S3 shows only durable objects. */
  @Override
  public void syncObject(String name) {}

  @Override
  public ObjectUpload beginUpload(String name) {
    return new S3Upload(client, name, MIN_PART_BYTES);
  }

  @Override
  public long getUploadBufferBytes() {
    return getWriteBufferBytes(MIN_PART_BYTES);
  }

  @Override
  public void publishUpload(ObjectUpload.Receipt receipt) {
    Xml parts = Xml.create("CompleteMultipartUpload");
    for (int index = 0; index < receipt.partTags().size(); index++) {
      parts
          .element("Part")
          .element("PartNumber")
          .content(Integer.toString(index + 1))
          .up()
          .element("ETag")
          .content(receipt.partTags().get(index));
    }
    AtomicInteger attemptCount = new AtomicInteger();
    try {
      var _ =
          client.runOperation(
              "write",
              receipt.name(),
              () -> {
                attemptCount.incrementAndGet();
                return S3Client.receiveXml(
                    client
                        .createRequest(receipt.name(), HttpMethod.POST)
                        .query("uploadId", receipt.uploadId())
                        .requestBody(parts.toString()));
              });
    } catch (TrivetException e) {
      // The upload is gone if an attempt whose response was lost has completed it.
      if (e.getSqlState() != SqlState.UNDEFINED_FILE
          || attemptCount.get() == 1
          || findSize(receipt.name()).isEmpty()) {
        throw e;
      }
    }
  }

  /** Each listing starts from the beginning, because the uploads of the previous one are gone. */
  @Override
  public void discardUploads(String namePrefix, String nameInfix) {
    Set<String> abortedIds = new HashSet<>();
    for (int previousCount = -1; abortedIds.size() > previousCount; ) {
      previousCount = abortedIds.size();
      XmlElement page =
          client.runOperation(
              "list the uploads of",
              namePrefix,
              () -> S3Client.receiveXml(client.createListRequest(namePrefix).query("uploads")));
      for (XmlElement upload : page.childrenWithName("Upload")) {
        String name = client.getName(page, upload);
        String uploadId = upload.content("UploadId");
        if (!name.contains("/") && name.contains(nameInfix) && abortedIds.add(uploadId)) {
          S3Upload.abortUpload(client, name, uploadId);
        }
      }
    }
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
  public List<String> listObjects(String directory, Predicate<String> filter, int maxCount) {
    String namePrefix = directory.isEmpty() ? "" : directory + "/";
    return client
        .streamObjects(namePrefix)
        .map(object -> object.name().substring(namePrefix.length()))
        .filter(name -> !name.isEmpty() && filter.test(name))
        .limit(maxCount)
        .sorted()
        .toList();
  }

  @Override
  public void deleteObject(String name) {
    var _ =
        client.runOperation(
            "delete", name, () -> client.createRequest(name, HttpMethod.DELETE).responseAsBytes());
  }

  private void uploadParts(String name, long length, Content content) {
    S3Upload upload = new S3Upload(client, name, Math.toIntExact(getPartBytes(length)));
    try {
      copyContent(content, upload::appendBytes);
      publishUpload(upload.finishUpload());
    } catch (RuntimeException e) {
      // This thread may be interrupted, and the store may be stalled.
      var _ =
          CompletableFuture.runAsync(
              upload::abortUpload, Thread.ofPlatform().name("s3-abort").daemon()::start);
      throw e;
    }
  }

  private static long getPartBytes(long length) {
    return Math.max(MIN_PART_BYTES, Math.ceilDiv(length, MAX_PART_COUNT));
  }

  private static void copyContent(Content content, Consumer<ByteBuffer> destination) {
    try {
      content.writeTo(
          new OutputStream() {
            @Override
            public void write(int value) {
              write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
              destination.accept(ByteBuffer.wrap(bytes, offset, length));
            }
          });
    } catch (IOException e) {
      throw new TrivetException(SqlState.IO_ERROR, "could not read an object's content: " + e, e);
    }
  }
}
