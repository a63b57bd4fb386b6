package dev.trivet.benchmark.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Appends events to a file, one JSON object per line, and is the clock of their times. */
final class History implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final Writer writer;

  History(Path file) throws IOException {
    this(Files.newBufferedWriter(file));
  }

  private History(Writer writer) {
    this.writer = writer;
  }

  /** Returns a history for requests that the checker must not know of. */
  static History createDiscarding() {
    return new History(Writer.nullWriter());
  }

  static List<Event> readEvents(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> JsonMapper.shared().readValue(line, Event.class)).toList();
    }
  }

  static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> eventClass) {
    return events.stream().filter(eventClass::isInstance).map(eventClass::cast).toList();
  }

  long getNanos() {
    return System.nanoTime() - startNanos;
  }

  synchronized void addEvent(Event event) {
    try {
      writer.write(JsonMapper.shared().writeValueAsString(event) + "\n");
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the history", e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
