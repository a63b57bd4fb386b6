package dev.trivet.io.external;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A multipart upload, which S3 hides until it is completed. */
final class S3Upload implements ObjectUpload {
  private final S3Client client;
  private final String name;
  private final String uploadId;
  private final ByteBuffer part;
  private final List<String> partTags = new ArrayList<>();

  S3Upload(S3Client client, String name, int partBytes) {
    this.client = client;
    this.name = name;
    part = ByteBuffer.allocate(partBytes);
    uploadId =
        client.runOperation(
            "write",
            name,
            () ->
                S3Client.receiveXml(client.createRequest(name, HttpMethod.POST).query("uploads"))
                    .content("UploadId"));
  }

  /** An upload that no longer exists is no error. */
  static void abortUpload(S3Client client, String name, String uploadId) {
    var _ =
        client.runOperation(
            "abort the upload of",
            name,
            () -> {
              Response response =
                  client
                      .createRequest(name, HttpMethod.DELETE)
                      .query("uploadId", uploadId)
                      .response();
              return response.statusCode() == S3Client.NOT_FOUND
                  ? response
                  : S3Client.requireSuccess(response);
            });
  }

  @Override
  public void appendBytes(ByteBuffer content) {
    while (content.hasRemaining()) {
      if (!part.hasRemaining()) {
        sendPart();
      }
      int count = Math.min(part.remaining(), content.remaining());
      content.get(part.array(), part.position(), count);
      part.position(part.position() + count);
    }
  }

  @Override
  public Receipt finishUpload() {
    sendPart();
    return new Receipt(name, uploadId, List.copyOf(partTags));
  }

  @Override
  public void abortUpload() {
    abortUpload(client, name, uploadId);
  }

  private void sendPart() {
    byte[] body = part.hasRemaining() ? Arrays.copyOf(part.array(), part.position()) : part.array();
    partTags.add(
        client.runOperation(
            "write",
            name,
            () ->
                S3Client.requireSuccess(
                        client
                            .createUploadRequest(name, body)
                            .query("partNumber", Integer.toString(partTags.size() + 1))
                            .query("uploadId", uploadId)
                            .response())
                    .firstHeader("ETag")
                    .orElseThrow()));
    part.clear();
  }
}
