package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class IndexedMapTest {
  private static final int ID_COUNT = 20;

  @Test
  void indexAndSizeFollowRandomChanges() {
    SplittableRandom random = new SplittableRandom(2202);
    Map<String, View> expected = new TreeMap<>();
    WorkingMap<String, View> views = new WorkingMap<>(Map.of(), Indexer.VIEWS);
    for (int step = 0; step < 2000; step++) {
      View view = createView(random);
      if (random.nextInt(3) == 0) {
        assertThat(views.remove(view.name())).isEqualTo(expected.remove(view.name()));
      } else {
        assertThat(views.put(view.name(), view)).isEqualTo(expected.put(view.name(), view));
      }
      if (random.nextInt(5) == 0) {
        views = new WorkingMap<>(views.getContents().measure(), Indexer.VIEWS);
      }
      assertThat(views).isEqualTo(expected);
      assertThat(views.getContents().estimateHeapBytes())
          .isEqualTo(IndexedMap.copyOf(expected, Indexer.VIEWS).estimateHeapBytes());
      for (IndexKey.Kind kind : IndexKey.Kind.values()) {
        IndexKey key = kind.createKey(1 + random.nextInt(ID_COUNT));
        assertThat(Indexer.VIEWS.findValues(views, key))
            .containsExactlyElementsOf(Indexer.VIEWS.findValues(expected, key).toList());
      }
    }
  }

  private static View createView(SplittableRandom random) {
    List<Long> ids = random.longs(3, 1, ID_COUNT + 1).boxed().toList();
    return new View(
            "view_" + random.nextInt(ID_COUNT),
            "x".repeat(random.nextInt(100)),
            List.of("id"),
            List.of())
        .withProperties(ObjectProperties.of(ids.get(0), ids.get(1)))
        .mapRelationIds(_ -> ids.get(2));
  }
}
