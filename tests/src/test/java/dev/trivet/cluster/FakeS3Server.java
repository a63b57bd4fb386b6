package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.trivet.io.external.StoreLocation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** One bucket in memory, for the faults that a real server does not produce on request. */
public final class FakeS3Server implements AutoCloseable {
  public static final int PAGE_KEY_COUNT = 10;

  /** Sees each request first, and returns whether it has responded. */
  public interface Interceptor {
    boolean interceptRequest(Request request) throws IOException, InterruptedException;
  }

  /** {@code key} is empty in a listing. */
  public record Request(HttpExchange exchange, String key, Map<String, String> query, byte[] body) {
    public boolean hasMethod(String method) {
      return exchange.getRequestMethod().equals(method);
    }

    public boolean isCompletion() {
      return hasMethod("POST") && query.containsKey("uploadId");
    }

    boolean hasValidChecksum() {
      try {
        return Base64.getEncoder()
            .encodeToString(MessageDigest.getInstance("MD5").digest(body))
            .equals(exchange.getRequestHeaders().getFirst("Content-MD5"));
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError(e);
      }
    }

    public boolean sendError(int status, String code) throws IOException {
      sendResponse(status, "<Error><Code>%s</Code></Error>".formatted(code).getBytes(UTF_8));
      return true;
    }

    public boolean sendRedirect(int status, String location) throws IOException {
      exchange.getResponseHeaders().set("Location", location);
      return sendError(status, "Redirect");
    }

    void sendResponse(int status, byte[] content) throws IOException {
      exchange.getResponseHeaders().set("ETag", "\"0\"");
      if (hasMethod("HEAD") || content.length == 0) {
        exchange.getResponseHeaders().set("Content-Length", String.valueOf(content.length));
        exchange.sendResponseHeaders(status, -1);
      } else {
        exchange.sendResponseHeaders(status, content.length);
        exchange.getResponseBody().write(content);
      }
    }
  }

  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final Map<String, NavigableMap<Integer, byte[]>> uploads = new ConcurrentHashMap<>();
  private final Map<String, String> keysByUploadId = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private volatile Interceptor interceptor = _ -> false;
  private volatile boolean encodesKeys = true;

  public FakeS3Server() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    server.createContext("/", this::serveRequest);
    server.setExecutor(threads);
    server.start();
  }

  public StoreLocation locatePrefix(String prefix) {
    return new StoreLocation(
        "s3://bucket/" + prefix,
        Map.of(
            StoreLocation.ENDPOINT,
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "access_key_id",
            "key",
            "secret_access_key",
            "secret"));
  }

  public Map<String, byte[]> getObjects() {
    return objects;
  }

  public int getUploadCount() {
    return uploads.size();
  }

  /** Begins an upload whose id no client learns. */
  public void beginUpload(Request request) {
    beginUpload(request.key, UUID.randomUUID().toString());
  }

  private void beginUpload(String key, String uploadId) {
    keysByUploadId.put(uploadId, key);
    uploads.put(uploadId, new ConcurrentSkipListMap<>());
  }

  public void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  public void setEncodesKeys(boolean newEncodesKeys) {
    encodesKeys = newEncodesKeys;
  }

  /** Returns false if the upload does not exist. */
  public boolean completeUpload(Request request) {
    Map<Integer, byte[]> parts = uploads.remove(request.query.get("uploadId"));
    if (parts != null) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      parts.values().forEach(content::writeBytes);
      objects.put(request.key, content.toByteArray());
    }
    return parts != null;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    server.stop(0);
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    for (String pair :
        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      query.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
    }
    String key = exchange.getRequestURI().getPath().replaceFirst("^/bucket/?", "");
    try (exchange) {
      Request request = new Request(exchange, key, query, exchange.getRequestBody().readAllBytes());
      if (interceptor.interceptRequest(request)) {
        return;
      }
      if (request.hasMethod("PUT") && !request.hasValidChecksum()) {
        // As a bucket with Object Lock does.
        request.sendError(400, "InvalidRequest");
      } else if (key.isEmpty()) {
        String listing = query.containsKey("uploads") ? formatUploads(query) : formatListing(query);
        request.sendResponse(200, listing.getBytes(UTF_8));
      } else if (query.containsKey("uploads") || query.containsKey("uploadId")) {
        serveUpload(request);
      } else {
        serveObject(request);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveUpload(Request request) throws IOException {
    String uploadId = request.query.getOrDefault("uploadId", UUID.randomUUID().toString());
    if (request.query.containsKey("uploads")) {
      beginUpload(request.key, uploadId);
    } else if (request.hasMethod("PUT")) {
      uploads.get(uploadId).put(Integer.valueOf(request.query.get("partNumber")), request.body);
    } else if (request.hasMethod("DELETE")) {
      uploads.remove(uploadId);
    } else if (!completeUpload(request)) {
      request.sendError(404, "NoSuchUpload");
      return;
    }
    request.sendResponse(
        200, "<Result><UploadId>%s</UploadId></Result>".formatted(uploadId).getBytes(UTF_8));
  }

  private void serveObject(Request request) throws IOException {
    byte[] content = objects.get(request.key);
    if (request.hasMethod("PUT") || request.hasMethod("DELETE")) {
      objects.compute(request.key, (_, _) -> request.hasMethod("PUT") ? request.body : null);
      request.sendResponse(200, new byte[0]);
    } else if (content == null) {
      request.sendError(404, "NoSuchKey");
    } else if (request.hasMethod("HEAD")) {
      request.sendResponse(200, content);
    } else {
      String[] range = request.exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
      int end = Math.min(content.length, Integer.parseInt(range[2]) + 1);
      request.sendResponse(
          206, Arrays.copyOfRange(content, Math.min(end, Integer.parseInt(range[1])), end));
    }
  }

  private String formatUploads(Map<String, String> query) {
    return uploads.keySet().stream()
        .filter(uploadId -> keysByUploadId.get(uploadId).startsWith(query.get("prefix")))
        .map(
            uploadId ->
                "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>"
                    .formatted(URLEncoder.encode(keysByUploadId.get(uploadId), UTF_8), uploadId))
        .collect(Collectors.joining("", "<Result><EncodingType>url</EncodingType>", "</Result>"));
  }

  private String formatListing(Map<String, String> query) {
    String prefix = query.get("prefix");
    List<String> keys =
        objects.tailMap(query.getOrDefault("continuation-token", prefix)).keySet().stream()
            .takeWhile(key -> key.startsWith(prefix))
            .limit(PAGE_KEY_COUNT + 1)
            .toList();
    boolean isEncoded = encodesKeys && "url".equals(query.get("encoding-type"));
    StringBuilder xml = new StringBuilder("<Result>\n");
    xml.append(isEncoded ? "<EncodingType>url</EncodingType>\n" : "");
    xml.append("<IsTruncated>%s</IsTruncated>\n".formatted(keys.size() > PAGE_KEY_COUNT));
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      xml.append(
          index == PAGE_KEY_COUNT
              ? "<NextContinuationToken>%s</NextContinuationToken>".formatted(key)
              : "<Contents><Key>%s</Key><Size>%d</Size><ETag>0</ETag></Contents>\n"
                  .formatted(
                      isEncoded ? URLEncoder.encode(key, UTF_8) : key,
                      objects.getOrDefault(key, new byte[0]).length));
    }
    return xml + "</Result>";
  }
}
