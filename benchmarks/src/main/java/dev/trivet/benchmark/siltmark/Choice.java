package dev.trivet.benchmark.siltmark;

import java.util.List;
import java.util.stream.Stream;

/** A text column with a few values. Its rows hold codes, which are indexes into those values. */
public final class Choice {
  private final RandomStream stream;
  private final List<String> values;
  private final int[] codes;

  /** A value is as frequent as it is in {@code weightedValues}. */
  Choice(RandomStream stream, String... weightedValues) {
    this.stream = stream;
    values = Stream.of(weightedValues).distinct().toList();
    codes = Stream.of(weightedValues).mapToInt(values::indexOf).toArray();
  }

  public List<String> getValues() {
    return values;
  }

  public int drawCode(long key) {
    return codes[stream.drawInt(key, codes.length)];
  }

  public String drawValue(long key) {
    return values.get(drawCode(key));
  }
}
