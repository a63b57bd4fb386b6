package dev.trivet.columnar.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySetCodecTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final KeySetCodec encoder = new KeySetCodec();
  private final KeySetCodec decoder = new KeySetCodec();

  @Test
  void eachKeyIsDecodedAtItsIndex() {
    for (int count : new int[] {1, 2, 3, 63, 64, 65, 1000, KeySetCodec.MAX_KEY_COUNT, 5}) {
      for (int bitCount : new int[] {0, 1, 7, 16, 33, 56}) {
        long minimum = random.nextLong(1L << 56);
        assertRoundTrip(random.longs(count, minimum, minimum + (1L << bitCount)).toArray());
      }
    }
  }

  @Test
  void keysTakeAboutTwoBitsMoreThanTheirGaps() {
    int bytes = assertRoundTrip(random.longs(4000, 0, 4000L << 12).toArray());
    assertThat(bytes * 8.0 / 4000).isLessThan(14.2);
  }

  @Test
  void denseKeysTakeNoMoreBitsThanSparseOnesBeyondTheirGaps() {
    int bytes = assertRoundTrip(random.longs(4000, 0, 4000L << 4).toArray());

    assertThat(bytes * 8.0 / 4000).isLessThan(6);
  }

  @Test
  void fewDistinctKeysAreEncodedOnce() {
    assertThat(assertRoundTrip(random.longs(4000, 0, 100).toArray())).isLessThan(50);
  }

  /** Returns the encoded size. */
  private int assertRoundTrip(long[] keys) {
    ByteOutput output = new ByteOutput();
    char[] indexes = encoder.encodeKeys(keys, keys.length, output);
    int count = decoder.decodeKeys(new ByteInput(output.toByteArray(), 0));
    long[] decoded = Arrays.copyOf(decoder.getDecodedKeys(), count);
    assertThat(IntStream.range(0, keys.length).mapToLong(i -> decoded[indexes[i]]).toArray())
        .isEqualTo(keys);
    return output.getSize();
  }
}
