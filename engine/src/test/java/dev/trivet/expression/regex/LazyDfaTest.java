package dev.trivet.expression.regex;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.expression.value.CharacterType;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LazyDfaTest {
  private static final String[] ATOMS = {
    "a", "b", ".", "[^a]", "\\w+", "(a|bb)*", "a{2,3}", "^", "$", "\\m", "\\M", "\\y", "\\Y", "\\A",
    "\\Z", "\\n", "|", "a.{8}"
  };
  private static final String[] CHARACTERS = {"a", "a", "b", "b", "B", " ", "\n"};
  private static final String[] FLAGS = {"", "i", "n"};

  @Test
  void agreesWithTheNfa() {
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      String pattern = joinRandomItems(ATOMS, 5, random);
      String flags = FLAGS[trial % FLAGS.length];
      RegexMatcher matcher = new RegexMatcher(pattern, flags, CharacterType.UNICODE);
      for (int index = 0; index < 100; index++) {
        String text = joinRandomItems(CHARACTERS, 16, random) + (index % 20 == 19 ? "é" : "");
        byte[] data = ("b" + text + "a").getBytes(StandardCharsets.UTF_8);
        boolean expected = matcher.resetText(text).findNext();
        assertThat(matcher.containsMatch(data, 1, data.length - 1))
            .as("%s with flags %s on %s", pattern, flags, text)
            .isEqualTo(expected);
        assertThat(matcher.resetText(data, 1, data.length - 1).findNext()).isEqualTo(expected);
      }
    }
  }

  private static String joinRandomItems(String[] items, int maxCount, Random random) {
    return random
        .ints(random.nextInt(maxCount), 0, items.length)
        .mapToObj(index -> items[index])
        .collect(Collectors.joining());
  }
}
