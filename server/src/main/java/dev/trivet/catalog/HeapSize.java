package dev.trivet.catalog;

import dev.trivet.columnar.Bytes;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a tree of records takes, with references of 4 bytes. It reads the
 * components by reflection, so a new one needs no code here. A shared object counts at each use.
 */
final class HeapSize {
  private static final long HEADER_BYTES = 12;
  private static final long ARRAY_HEADER_BYTES = 16;
  private static final long STRING_BYTES = 24;
  private static final long COLLECTION_BYTES = 16;
  private static final long REFERENCE_BYTES = 4;

  /** The size of a record itself, and the accessors of its components that are objects. */
  private record Layout(long ownBytes, List<Method> accessors) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return describeRecord(type.getRecordComponents());
        }
      };

  private HeapSize() {}

  static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Bytes bytes -> alignBytes(HEADER_BYTES + REFERENCE_BYTES) + estimateBytes(bytes.data());
      case byte[] array -> estimateArrayBytes(array.length);
      case int[] array -> estimateArrayBytes((long) Integer.BYTES * array.length);
      case long[] array -> estimateArrayBytes((long) Long.BYTES * array.length);
      case String text -> STRING_BYTES + estimateArrayBytes(countStoredBytes(text));
      // Its other strings are interned.
      case LoadRecord load -> LAYOUTS.get(LoadRecord.class).ownBytes + estimateBytes(load.label());
      case Record record -> {
        Layout layout = LAYOUTS.get(record.getClass());
        long bytes = layout.ownBytes;
        for (Method accessor : layout.accessors) {
          bytes += estimateBytes(readComponent(record, accessor));
        }
        yield bytes;
      }
      case IndexedValues<?, ?> values -> values.estimateHeapBytes();
      case Collection<?> elements -> estimateElementBytes(elements);
      case Map<?, ?> map -> estimateElementBytes(map.keySet()) + estimateElementBytes(map.values());
      case Enum<?> _ -> 0;
      case Long _ -> alignBytes(HEADER_BYTES + Long.BYTES);
      default -> alignBytes(HEADER_BYTES + Integer.BYTES);
    };
  }

  /** Returns the difference of the estimates, without reading the components that are shared. */
  @SuppressWarnings("ReferenceEquality")
  static long estimateGrowth(@Nullable Object previous, @Nullable Object current) {
    if (previous == current) {
      return 0;
    }
    if (!(previous instanceof Record)
        || previous instanceof LoadRecord
        || current == null
        || previous.getClass() != current.getClass()) {
      return estimateBytes(current) - estimateBytes(previous);
    }
    long bytes = 0;
    for (Method accessor : LAYOUTS.get(previous.getClass()).accessors) {
      bytes += estimateGrowth(readComponent(previous, accessor), readComponent(current, accessor));
    }
    return bytes;
  }

  private static long estimateElementBytes(Collection<?> elements) {
    long bytes =
        elements.isEmpty()
            ? 0
            : COLLECTION_BYTES + estimateArrayBytes(REFERENCE_BYTES * elements.size());
    for (Object element : elements) {
      bytes += estimateBytes(element);
    }
    return bytes;
  }

  /** The JVM stores a string of Latin-1 characters with one byte for each. */
  private static long countStoredBytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return (long) Character.BYTES * text.length();
      }
    }
    return text.length();
  }

  private static Layout describeRecord(RecordComponent[] components) {
    long fieldBytes =
        Stream.of(components)
            .map(RecordComponent::getType)
            .mapToLong(type -> type == long.class || type == double.class ? 8 : REFERENCE_BYTES)
            .sum();
    List<Method> accessors =
        Stream.of(components)
            .filter(component -> !component.getType().isPrimitive())
            .map(RecordComponent::getAccessor)
            .toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    return new Layout(alignBytes(HEADER_BYTES + fieldBytes), accessors);
  }

  private static @Nullable Object readComponent(Object record, Method accessor) {
    try {
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + accessor, e);
    }
  }

  private static long estimateArrayBytes(long contentBytes) {
    return alignBytes(ARRAY_HEADER_BYTES + contentBytes);
  }

  private static long alignBytes(long bytes) {
    return Math.ceilDiv(bytes, Long.BYTES) * Long.BYTES;
  }
}
